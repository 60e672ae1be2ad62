"""A worker's side of a sweep (see `tessel.core.sweeps`): an array passes through plain logs.

The array moves in slabs. Each gets all of a *stop's* logs while it is in the processor's cache, and
goes straight on to the next stop. A stop is a few replays in a row.
"""

import contextlib
import marshal
import math
import os
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from functools import partial
from itertools import pairwise

import numpy as np

from tessel.protocol.work import CALLS_A_STOP, GIVE_UP, SHEAF_BYTES, Body, Call, Feed, Lane
from tessel.store.parts import checksum, private_copy
from tessel.values import arrays, codec, sheaves
from tessel.values.plain_logs import NotPlain, Updates
from tessel.values.recorder import Log
from tessel.values.slabs import GRAIN
from tessel.worker.storage import CorruptInput, Inputs, Outputs

_SLAB_BYTES = 448 * 1024  # Two fit in a core's own cache.
_LEAST_SLABS = 32  # Among several lanes, and one for each. With fewer, lanes would wait.
_AHEAD_BYTES = 256 * 1024
_NO_WAIT = getattr(os, "RWF_NOWAIT", 0)  # Builds for an old C library, such as conda's, lack it.
_INDEX_BYTES, _LABEL_BYTES = 8192, 1024

#: Some of an array's items, flat; the number of the first; and the array's shape.
Slab = tuple[np.ndarray, int, tuple[int, ...]]


class Sweep:
    def __init__(
        self,
        body: Body,
        inputs: Inputs,
        outputs: Outputs,
        send: Callable[[Feed], None],
        receive: Callable[[], Feed | None],
    ) -> None:
        self._body, self._inputs, self._outputs = body, inputs, outputs
        self._send, self._receive = send, receive
        self._lane = body.lane or Lane([], [], {}, [])
        self._arrived: defaultdict[int, deque[Slab]] = defaultdict(deque)  # By version.
        self._files: dict[str, int] = {}
        self._buffer = memoryview(b"")

    def run(self, enter: Callable[[Call], None]) -> list[float]:
        """Return each call's seconds, or raise `NotPlain`. `enter` takes on a call's settings."""
        seconds: list[float] = []
        for stop in self._stops():
            try:
                seconds += [self._run_stop(stop, enter) / len(stop)] * len(stop)
            finally:
                while self._files:
                    os.close(self._files.popitem()[1])
        return seconds

    def _stops(self) -> Iterator[list[Call]]:
        """Calls share one only if they follow each other, and have the same settings."""
        stop: list[Call] = []
        for call in self._body.calls:
            last = stop[-1] if stop else call
            is_next = call.inputs[0] == last.ticket + 1 and len(stop) < CALLS_A_STOP
            if stop and not (
                is_next and (call.kind, call.arguments) == (last.kind, last.arguments)
            ):
                yield stop
                stop = []
            stop.append(call)
        yield stop

    def _run_stop(self, stop: list[Call], enter: Callable[[Call], None]) -> float:
        """Return its seconds, but for those that it has waited for other lanes."""
        began = time.perf_counter()
        enter(stop[0])
        batches = [(call.ticket + 1, Updates(map(self._log, call.inputs[1:]))) for call in stop]
        stored = {version for version, _ in batches}.difference(self._body.unstored)
        wholes: dict[int, np.ndarray] = {}
        seconds = time.perf_counter() - began
        for items, start, shape in self._slabs(stop[0].inputs[0]):
            began = time.perf_counter()
            for version, updates in batches:
                updates.apply(items, start, shape)
                if version in stored:
                    whole = wholes[version] if start else np.empty(shape, items.dtype)
                    wholes[version], whole.reshape(-1)[start : start + len(items)] = whole, items
            self._pass_on(version, (items, start, shape))
            seconds += time.perf_counter() - began
        for version, whole in wholes.items():
            self._outputs.add(version, codec.encode([whole]))
        return seconds

    def _slabs(self, version: int) -> Iterator[Slab]:
        if self._inputs.has(version):
            yield from self._cut(self._inputs.read(version))
            return
        done, size = 0, 1
        while done < size:
            while not self._arrived[version]:
                self._take_feed()
            items, start, shape = slab = self._arrived[version].popleft()
            if start != done:  # One has been lost.
                raise NotPlain
            done, size = done + len(items), math.prod(shape)
            yield slab

    def _cut(self, data: bytes | memoryview) -> Iterator[Slab]:
        if data[:1] != codec.ARRAY_FORM:
            raise NotPlain
        whole = codec.decode_array(data)
        if not (whole.size and whole.ndim):
            raise NotPlain
        count = max(_LEAST_SLABS, self._lane.lanes) if self._body.lane else 1
        size = min(_SLAB_BYTES, whole.nbytes // count)
        width = GRAIN * max(1, size // whole.itemsize // GRAIN)
        starts = range(0, max(1, whole.size - GRAIN + 1), width)  # The last takes in a short rest.
        for start, stop in pairwise([*starts, whole.size]):
            yield whole.reshape(-1)[start:stop].copy(), start, whole.shape

    def _pass_on(self, version: int, slab: Slab) -> None:
        if lanes := self._lane.readers.get(version):
            items, start, shape = slab
            label = marshal.dumps(
                (items.dtype.char, shape, start, items.nbytes, checksum(items.data))
            )
            self._send(Feed(lanes, version, b"".join([label, items.data.cast("B")])))
        elif version != self._body.calls[-1].ticket + 1:
            self._arrived[version].append(slab)

    def _take_feed(self) -> None:
        if (feed := self._receive()) is None or feed.version == GIVE_UP:
            raise NotPlain
        code, shape, start, size, expected = marshal.loads(feed.data[:_LABEL_BYTES])
        items = np.frombuffer(memoryview(feed.data)[-size:], arrays.dtype_of(code)).copy()
        if checksum(items.data) != expected:
            raise NotPlain
        self._arrived[feed.version].append((items, start, shape))

    def _log(self, version: int) -> Log:
        data: bytes | memoryview | None = self._body.inline.get(version)
        if data is None:
            if version < 0:  # A blob, with a part of the call's settings.
                raise NotPlain
            extent, start, size, expected = self._body.places[version]
            file, offset = self._open(extent), self._inputs.extents[extent][1] + start
            read = partial(self._read, extent, file, offset)
            data = read(0, size if size < SHEAF_BYTES else _INDEX_BYTES)
            if size >= SHEAF_BYTES and data[:1] == sheaves.FORM:
                _read_ahead(file, offset, size)
                return sheaves.StoredSheaf(bytes(data), read, CorruptInput(extent))
            data = data if len(data) == size else read(0, size)
            if checksum(data) != expected:
                raise CorruptInput(extent)
        log = marshal.loads(data[1:]) if data[:1] == codec.ATOM_FORM else None
        if type(log) is not bytes:
            raise NotPlain
        return log

    def _open(self, extent: int) -> int:
        path = self._inputs.extents[extent][0]
        if path not in self._files:
            try:
                self._files[path] = os.open(path, os.O_RDONLY)
            except OSError as error:  # The ordinary replay knows whose fault that is.
                raise NotPlain from error
        return self._files[path]

    def _read(self, extent: int, file: int, offset: int, at: int, size: int) -> memoryview:
        """The bytes last until the next read."""
        if size > len(self._buffer):
            self._buffer = private_copy(bytes(size))
        view = self._buffer[:size]
        try:
            if os.preadv(file, [view], offset + at) == size:
                return view
        except OSError as error:
            raise CorruptInput(extent) from error
        raise CorruptInput(extent)


def _read_ahead(file: int, offset: int, size: int) -> None:
    """So every lane's disk works before the first slab has come. The kernel caps one request."""
    with contextlib.suppress(OSError):  # A log whose middle is in memory is taken to be all there.
        if _NO_WAIT and os.preadv(file, [bytearray(1)], offset + size // 2, _NO_WAIT):
            return
    with contextlib.suppress(OSError):
        for at in range(offset, offset + size, _AHEAD_BYTES):
            os.posix_fadvise(file, at, _AHEAD_BYTES, os.POSIX_FADV_WILLNEED)
