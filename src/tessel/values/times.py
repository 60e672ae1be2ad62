"""Files' real times, which travel beside a call and are in no version: `protocol.work.TIMES`."""

import base64
import marshal
import zlib
from functools import lru_cache
from typing import Any, NamedTuple

_SQUEEZED_FROM_BYTES = 256


class Times(NamedTuple):
    """Those of one input."""

    by_name: dict[str, int]  #: Each folder's names come as the script's disk lists them.
    #: Times from this run, each after the last version that was written before it.
    anchors: list[tuple[int, int]]
    is_on_disk: bool  #: Or else they hold only for the files that no task has written.
    lags: dict[str, int]  #: By how much change times are later, where they differ.

    def encode(self) -> bytes:
        return base64.b64encode(squeeze(tuple(self)))


@lru_cache(maxsize=64)
def decode(text: bytes) -> Times:
    return Times(*unsqueeze(base64.b64decode(text))) if text else Times({}, [], False, {})


def squeeze(value: tuple[Any, ...]) -> bytes:
    data = marshal.dumps(value, 2)
    return data if len(data) < _SQUEEZED_FROM_BYTES else zlib.compress(data)


def unsqueeze(data: bytes) -> Any:
    return marshal.loads(data if data.startswith(b"(") else zlib.decompress(data))
