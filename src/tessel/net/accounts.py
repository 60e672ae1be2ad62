"""This machine's accounts: the name of ours, and which one holds the far end of a connection."""

import errno
import getpass
import os
import socket
import struct
import sys

from tessel.protocol.framing import Address

# See sock_diag(7), and <linux/inet_diag.h>.
_NETLINK_SOCK_DIAG, _BY_FAMILY, _REQUEST, _ANY = 4, 20, 1, 2**32 - 1
_HEADER, _FILTER = struct.Struct("=IHHII"), struct.Struct("=BBxxI")
_SOCKET_ID = struct.Struct("!HH16s16sIII")
_OWNER = struct.Struct("=80xII")


def user_name() -> str:
    """Return the login name. In a container, an account often has only its number."""
    try:
        return getpass.getuser()
    except (KeyError, OSError):
        return str(os.getuid())


def peer_account(sock: socket.socket) -> int | None:
    """Return who made the other end of a connection, if that is still open on this machine."""
    far, near = sock.getpeername(), sock.getsockname()
    try:
        account, inode = _ask_kernel(far, near)
    except OSError:  # Not every kernel or sandbox takes the question. The table is slow to read.
        account, inode = _look_in_table(far, near)
    return account if inode else None


def _ask_kernel(source: Address, target: Address) -> tuple[int, int]:
    hosts = socket.inet_aton(source[0]), socket.inet_aton(target[0])
    request = _FILTER.pack(socket.AF_INET, socket.IPPROTO_TCP, _ANY)
    request += _SOCKET_ID.pack(source[1], target[1], *hosts, 0, _ANY, _ANY)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, _NETLINK_SOCK_DIAG) as kernel:
        kernel.send(_HEADER.pack(_HEADER.size + len(request), _BY_FAMILY, _REQUEST, 0, 0) + request)
        reply = kernel.recv(4096)
    # With no such connection, the kernel may describe a socket that listens on the source's port.
    is_found = _HEADER.unpack_from(reply)[1] == _BY_FAMILY
    if not is_found or _SOCKET_ID.unpack_from(reply, _HEADER.size + 4)[1] != target[1]:
        raise OSError(errno.ENOENT, "the kernel names no such connection")
    return _OWNER.unpack_from(reply)


def _look_in_table(source: Address, target: Address) -> tuple[int, int]:
    ends = [
        f"{int.from_bytes(socket.inet_aton(host), sys.byteorder):08X}:{port:04X}"
        for host, port in (source, target)
    ]
    with open("/proc/net/tcp") as table:
        rows = (row for row in map(str.split, table) if row[1:3] == ends)
        return next(((int(row[7]), int(row[9])) for row in rows), (0, 0))
