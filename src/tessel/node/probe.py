"""Finding out whether this node and a peer can each connect to the other, as a mirror needs."""

from collections.abc import Callable

from tessel.protocol.framing import Address
from tessel.protocol.nodes import Echo
from tessel.store.transfer import Answer, Network

_PAYLOAD = bytes(16 * 1024)  # More than a packet, since a network may lose only full ones.


def probe(
    network: Network, own: Address, peers: list[Address], done: Callable[[bool], None]
) -> None:
    """Call `done` once: as soon as one peer has answered, or when all have failed."""
    left = len(peers)

    def answered(data: bytes | None) -> None:
        nonlocal left
        if left:
            left = 0 if data else left - 1
            if not left:
                done(bool(data))

    for peer in peers:
        network.ask(peer, Echo(0, own), answered)


def echo(network: Network, request: Echo, answer: Answer) -> None:
    if request.back:
        network.ask(request.back, Echo(0, None), answer)
    else:
        answer(_PAYLOAD)
