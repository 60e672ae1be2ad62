"""The script's side of `tessel.protocol.ground`."""

from collections.abc import Iterator
from functools import cached_property
from typing import Any

from tessel.client.link import Link
from tessel.paths.disk import Disk
from tessel.paths.merge import is_folder
from tessel.paths.snapshots import Snapshots
from tessel.protocol import ground
from tessel.protocol.ground import Ground
from tessel.trees.tree import DIRECTORY, LINKED, NO_FOLDER, PERMISSIONS_SHIFT, READ, REPLACES


class Grounds:
    """Gathers the ground of one call at a time."""

    def __init__(self, link: Link, snapshots: Snapshots) -> None:
        self._link, self._snapshots = link, snapshots
        self.clear()

    def clear(self) -> None:
        self.bare: dict[int, tuple[object, ...]] = {}  #: By the id of a path's description.
        self._ground, self._inputs, self._padding = Ground(), list[int](), 0

    def add(self, declared: int, path: str, described: tuple[Any, ...], inputs: int) -> None:
        """Take a path that is only written and not pending. The call has `inputs` so far."""
        mode, form, spelling, route, sources = described[:5]
        if (
            mode & LINKED
            or len(self.bare) >= ground.MOST_PATHS
            or (sources and not mode & DIRECTORY)
        ):
            return
        bit, permissions = 1 << len(self.bare), mode >> PERMISSIONS_SHIFT & 0o7777
        no_folder, occupied, tokens = self._ground
        if permissions or mode & READ:
            checksum = self._snapshots.known[path].checksum if sources else 0
            occupied, tokens = occupied | bit, (*tokens, ground.token(path, permissions, checksum))
        self._ground = Ground(no_folder | (bit if mode & NO_FOLDER else 0), occupied, tokens)
        self._inputs += [inputs - 1] if sources else []
        # Other arguments name inputs by position, so a folder takes one whether or not it is there.
        self._padding += bool(mode & DIRECTORY) and not sources
        replaces = mode & REPLACES if mode & DIRECTORY else 0
        self.bare[id(described)] = declared | replaces, form, spelling, route, ()

    @property
    def is_plain(self) -> bool:
        return not (any(self._ground) or self._padding)

    def strip(self, argument: Any) -> Any:
        """Return the description of an argument on bare ground."""
        if id(argument) in self.bare:
            return self.bare[id(argument)]
        is_item = type(argument) is tuple and len(argument) == 2  # Of a dict.
        return (
            type(argument)(map(self.strip, argument))
            if is_item or type(argument) is list
            else argument
        )

    def attach(self, description: bytes, bare: bytes, inputs: list[int]) -> bytes:
        """Return the whole description, and pad the call's inputs."""
        for _ in range(self._padding):
            self._inputs.append(len(inputs))
            inputs.append(self._nothing)
        return ground.attach(description, bare, self._inputs, self._ground)

    @cached_property
    def _nothing(self) -> int:
        return self._link.put([b"\0"])


def left(snapshots: Snapshots, disk: Disk) -> Iterator[tuple[int, int]]:
    """Yield the published versions that occupy their paths, each with its token."""
    for path, snapshot in snapshots.known.items():
        if snapshot.version > 0 and is_folder(path):
            yield snapshot.version, ground.token(path, 0, snapshot.checksum)
        elif snapshot.version > 0 and (permissions := disk.unusual_permissions(path)):
            yield snapshot.version, ground.token(path, permissions, 0)
