"""Addresses and ports for members."""

import contextlib
import ipaddress
import random
import socket
from collections.abc import Iterable

from tessel.wire.cluster import LOOPBACK, ClusterError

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


def own_address(others: Iterable[str]) -> str:
    """Return this machine's address on the way to the first of `others` that is not loopback."""
    for host in others:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.connect((host, 9))  # This sends nothing: it only chooses a route.
            except OSError as error:
                raise ClusterError(f"there is no way to {host}: {error.strerror}") from None
            if not is_loopback(address := probe.getsockname()[0]):
                return str(address)
    return LOOPBACK


def lasting_ports(count: int, host: str) -> list[int]:
    """Choose free ports that a head can keep from one start to the next."""
    ports: list[int] = []
    for port in random.sample(_LASTING_PORTS, 1000):
        with contextlib.suppress(OSError), socket.create_server((host, port)):
            ports.append(port)
        if len(ports) == count:
            return ports
    raise ClusterError(f"no free ports were found on {host}")


def _is_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True
