"""Reading a job's stored values, without attaching to its nodes. So each node is simply asked."""

import asyncio
import time
from collections.abc import Iterable
from pathlib import Path

from tessel.core.resume.forecast import Forecaster
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Extent, Want
from tessel.protocol.script import Region
from tessel.protocol.work import SMALL_BYTES
from tessel.store import user_files
from tessel.store.parts import read_private
from tessel.store.transfer import Transfers

_POLL_SECONDS = 0.1
_PATIENCE_SECONDS = 15.0  # For nodes that are starting.


class OutOfReach(Exception):
    """No node that is up has a value."""


class StoredValues:
    def __init__(self, forecaster: Forecaster, transfers: Transfers, folder: Path) -> None:
        self._forecaster, self._graph = forecaster, forecaster.graph
        self._transfers, self._folder = transfers, folder
        self._members: list[Member] = []
        self._held: dict[int, set[Extent]] = {}  # On our disk, by request.

    def on_members(self, members: list[Member]) -> None:
        self._members = members

    async def get(self, versions: Iterable[int], request: int) -> dict[int, bytes | Region]:
        """Their regions stay until the request is released."""
        graph, versions = self._graph, list(versions)
        numbers = {graph.versions.extent[version] for version in versions if version > 0} - {0}
        wanted = {graph.extents[each] for n in numbers for each in graph.extents.with_bases(n)}
        self._held.setdefault(request, set()).update(wanted)
        deadline = time.monotonic() + _PATIENCE_SECONDS
        while wanted := await self._gather(wanted):
            if time.monotonic() > deadline:
                raise OutOfReach
            await asyncio.sleep(_POLL_SECONDS)
        return {version: self._content(version, request) for version in versions}

    def release(self, request: int) -> None:
        if request in self._held:
            self._transfers.free([*self._held.pop(request).difference(*self._held.values())], [])
            for copy in self._folder.glob(f"lent-{request}-*") if self._forecaster.loans else ():
                copy.unlink()

    async def _gather(self, extents: set[Extent]) -> set[Extent]:
        """Return those that could not be had."""
        missing, sources = asyncio.Future[list[Extent]](), [each.address for each in self._members]
        self._transfers.tick(time.monotonic())
        self._transfers.gather([Want(extent, sources) for extent in extents], missing.set_result)
        while not (await asyncio.wait([missing], timeout=_POLL_SECONDS))[0]:
            self._transfers.tick(time.monotonic())
        if error := self._transfers.write_error:
            raise error
        return set(missing.result())

    def _content(self, version: int, request: int) -> bytes | Region:
        graph, versions = self._graph, self._graph.versions
        if version < 0:
            return self._region(graph.blobs.extent[-version])
        if not (number := versions.extent[version]):
            return self._copy_lent(version, f"{self._folder}/lent-{request}-{version}")
        own, *bases = map(self._region, graph.extents.with_bases(number))
        if bases:
            own.bases = tuple(bases)
            return own
        start, size = own.start + versions.start[version], versions.size[version]
        if size > SMALL_BYTES:
            return Region(own.path, start, size)
        return bytes(read_private(own.path, start, size))

    def _region(self, number: int) -> Region:
        extent = self._graph.extents[number]
        return Region(*self._transfers.locate(extent), extent.size)

    def _copy_lent(self, version: int, copy: str) -> Region:
        versions = self._graph.versions
        extent = Extent(0, 0, versions.size[version], versions.checksum[version])
        if not user_files.copy_lent(self._forecaster.loans[version], extent, copy):
            del self._forecaster.loans[version]
            raise OutOfReach
        return Region(copy, 0, extent.size)
