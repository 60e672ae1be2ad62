"""Tasks that the runtime itself submits."""

import sys
from typing import Any

from tessel.cpython import bytecode
from tessel.values.recorder import replay
from tessel.values.slabs import join, replay_rows, replay_slab, split

__all__ = ["identity", "join", "nothing", "replay", "replay_rows", "replay_slab", "split"]

# Stored jobs know replays by these numbers, which were once the digests of its bytecode.
_REPLAY_DIGESTS = {
    (3, 11): 0x7FD3B95961E165F4,
    (3, 12): 0xE585CCB41657BDB5,
    (3, 13): 0x2790C24F6CF706ED,
    (3, 14): 0xB4F7E7075EECEF4E,
}
bytecode.pinned[replay.__code__] = _REPLAY_DIGESTS.get(sys.version_info[:2], 1)


def identity(value: Any) -> Any:
    return value


def nothing(value: Any) -> None:
    return None


#: Those whose names say that they are Tessel's. Equal calls of them give equal results.
PURE = identity, replay, split, replay_rows, replay_slab, join
