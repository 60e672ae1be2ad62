"""Addresses and ports for members."""

import contextlib
import ipaddress
import itertools
import random
import socket

from tessel.net.cluster import LOOPBACK
from tessel.system.errors import ClusterError

# Below the range from which Linux gives ports to outgoing connections, one of which could
# otherwise take a head's port while the head is down.
_LASTING_PORTS = range(15_000, 32_768)


def is_loopback(host: str) -> bool:
    return host == "localhost" or (_is_address(host) and ipaddress.ip_address(host).is_loopback)


def listening_address(host: str) -> str:
    """Return the address to listen on, in order to be reached as `host`."""
    if host == "localhost":
        return LOOPBACK
    # A machine's own name often means loopback on that machine alone.
    return host if _is_address(host) else "0.0.0.0"


def own_address(others: list[str]) -> str:
    """Return the address at which the machines `others` can reach this one."""
    if all(map(is_loopback, others)):
        return LOOPBACK
    for host in others:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.connect((host, 9))  # This sends nothing: it only chooses a route.
            except OSError as error:
                raise ClusterError(f"there is no way to {host}: {error.strerror}") from None
            if not is_loopback(address := probe.getsockname()[0]):
                return str(address)
    # They are all names of this machine, but more machines may join.
    import psutil

    interfaces = itertools.chain(*psutil.net_if_addrs().values())
    addresses = (one.address for one in interfaces if one.family == socket.AF_INET)
    return next(itertools.filterfalse(is_loopback, addresses), LOOPBACK)


def lasting_ports(count: int, host: str) -> list[int]:
    """Choose free ports that a head can keep from one start to the next."""
    ports: list[int] = []
    for port in random.sample(_LASTING_PORTS, 1000):
        with contextlib.suppress(OSError):
            _reserve((host, port))
            ports.append(port)
        if len(ports) == count:
            return ports
    raise ClusterError(f"no free ports were found on {host}")


def _reserve(address: tuple[str, int]) -> None:
    """Keep a port from being chosen again for a minute, or raise OSError if it is not free.

    A closed connection lingers on the port for that long. It keeps out only sockets that lack
    SO_REUSEADDR, as this one does when it binds, and no server does.
    """
    with socket.socket() as door:
        door.bind(address)
        door.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        door.listen()
        with socket.create_connection(address):
            door.accept()[0].close()


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
