"""Keeping the files that a program left, and putting them back.

A small file is copied. A large one stays where it is, and a later run finds it among the
leftovers. If the job removes or replaces it first, the observer keeps it; see `observer.spare`.
"""

import os
import shutil
import stat
from collections.abc import Callable, Collection
from contextlib import suppress
from os import lstat, stat_result  # By name: the script's process wraps `os.lstat`.
from typing import NamedTuple

import xxhash

from tessel.intercept import observer
from tessel.undo import files
from tessel.undo.programs.uses import Sights

_MOST_COPIED_BYTES = 4 * 2**20
_SHARE_OF_ROOM = 0.25


class Output(NamedTuple):
    path: str
    mode: int = 0  #: 0 if the program left nothing there.
    content: str = ""  #: The name of its copy, a link's target, or a large file's `_identity`.
    time_ns: int = 0  #: If the program set one.
    owner: tuple[int, int] = (0, 0)
    attributes: tuple[tuple[str, bytes], ...] = ()
    sight: int = 0  #: Only a large file has one.


class Source(NamedTuple):
    """Where a file's content is."""

    path: str
    start: int | None = None  #: How much of it the file has already, if it only has to grow.


class Shelf:
    def __init__(
        self,
        folder: str,
        sights: Sights,
        leftovers: Callable[[], list[str]],
        on_taken: Callable[[str, str], None],
        is_dry: bool = False,
    ) -> None:
        """`leftovers` gives the tops of all that undone runs had left. A dry run takes none."""
        self._is_dry, self._on_taken = is_dry, on_taken
        self._folder, self._sights, self._leftovers = folder, sights, leftovers
        self._room = int(shutil.disk_usage(folder).free * _SHARE_OF_ROOM)
        self._large: dict[str, str] | None = None

    def keep(self, paths: Collection[str], began_ns: int, ended_ns: int) -> list[Output] | None:
        """Return what is at these paths, oldest first, or None if it cannot be put back."""
        outputs, found = [], {path: files.status_of(path) for path in paths}
        for path in sorted(found, key=lambda path: getattr(found[path], "st_mtime_ns", 0)):
            if (status := found[path]) is None:
                outputs.append(Output(path))
                continue
            is_dated = not began_ns <= status.st_mtime_ns <= ended_ns
            output = Output(
                path,
                status.st_mode,
                time_ns=status.st_mtime_ns * is_dated,
                owner=(status.st_uid, status.st_gid),
                attributes=_attributes(path),
            )
            if stat.S_ISLNK(status.st_mode):
                output = output._replace(content=os.readlink(path))
            elif not stat.S_ISDIR(status.st_mode):
                if not stat.S_ISREG(status.st_mode) or status.st_nlink > 1:
                    return None
                if status.st_size > _MOST_COPIED_BYTES:
                    files.sync([path])  # No digest would show that a power cut had torn it.
                    output = self._spare(output._replace(sight=self._sights.now(path)), status)
                elif self._take_room(status.st_size):
                    output = output._replace(content=self._copy(path, status.st_size))
                else:
                    return None
            outputs.append(output)
        return outputs

    def keep_text(self, draft: str) -> str:
        """Take over a file in the folder. Return its name there."""
        if self.find(name := _digest(draft)):
            os.unlink(draft)  # To rename it over the other would make ext4 write it out now.
        else:
            os.rename(draft, f"{self._folder}/{name}")
        return name

    def find(self, name: str) -> str | None:
        path = f"{self._folder}/{name}"
        return path if files.exists(path) and _digest(path) == name else None

    def sources(self, outputs: list[Output]) -> dict[str, Source] | None:
        """Return where each file's content is, or None if they cannot all be put back."""
        sources = {}
        for output in outputs:
            status = files.status_of(output.path)
            if status and stat.S_ISREG(status.st_mode) and status.st_nlink > 1:
                return None  # It is not known whether the program changed its other names too.
            if stat.S_ISREG(output.mode):
                source = self._find_large(output) if output.sight else self.find(output.content)
                if source is None:
                    return None
                if status is None:
                    sources[output.path] = Source(source, 0)
                elif _may_stay(status, output) and files.starts_with(source, output.path):
                    sources[output.path] = Source(source, status.st_size)
                else:
                    sources[output.path] = Source(source)
        return sources

    def put_back(self, outputs: list[Output], sources: dict[str, Source]) -> list[Output]:
        """Make observed changes. Return the outputs as the next run is to look for them."""
        by_path = sorted(outputs)
        for output in reversed(by_path):
            if (status := files.status_of(output.path)) and not _may_stay(status, output):
                (os.rmdir if stat.S_ISDIR(status.st_mode) else os.unlink)(output.path)
        for output in by_path:
            if stat.S_ISDIR(output.mode) and not files.exists(output.path):
                os.mkdir(output.path)
        placed = [self._place(output, sources.get(output.path, Source(""))) for output in outputs]
        for output in reversed(by_path):
            if stat.S_ISDIR(output.mode):
                _describe(output)
        return placed

    def _place(self, output: Output, source: Source) -> Output:
        path = output.path
        if output.sight and not self._is_dry:
            files.move(source.path, path)
            os.utime(path)
        elif stat.S_ISREG(output.mode):
            _fill(path, source)
        elif stat.S_ISLNK(output.mode):
            os.symlink(output.content, path)
        else:
            return output
        _describe(output)
        if not output.sight:
            return output
        self._sights.note_replayed(path, output.sight)
        if self._is_dry:
            return output
        self._on_taken(source.path, path)
        return self._spare(output, lstat(path))

    def _spare(self, output: Output, status: stat_result) -> Output:
        if self._take_room(status.st_size):
            observer.spare(output.path)
        return output._replace(content=_identity(status))

    def _take_room(self, size: int) -> bool:
        self._room -= size * (fits := size <= self._room)
        return fits

    def _copy(self, path: str, size: int) -> str:
        with open(draft := f"{self._folder}/draft", "wb") as copy:
            files.copy_range(path, copy.fileno(), 0, size, 0)
        return self.keep_text(draft)

    def _find_large(self, output: Output) -> str | None:
        if self._large is None:
            found = (each for top in self._leftovers() for each in files.walk(top))
            self._large = {_identity(s): at for at, s in found if s.st_size > _MOST_COPIED_BYTES}
        place = self._large.get(output.content, f"{self._folder}/{output.content}")
        status = files.status_of(place)
        return place if status and _identity(status) == output.content else None


def _identity(status: stat_result) -> str:
    """The observer names what it spares in the same way."""
    return f"{status.st_ino}-{status.st_size}-{status.st_mtime_ns}"


def _digest(path: str) -> str:
    digest = xxhash.xxh3_128()
    for chunk in files.read(path, 0, lstat(path).st_size):
        digest.update(chunk)
    return digest.hexdigest()


def _attributes(path: str) -> tuple[tuple[str, bytes], ...]:
    with suppress(OSError):  # The file system has none.
        names = os.listxattr(path, follow_symlinks=False)
        return tuple((name, os.getxattr(path, name, follow_symlinks=False)) for name in names)
    return ()


def _may_stay(status: stat_result, output: Output) -> bool:
    """A small file is changed in place, since the script may have it open."""
    if stat.S_IFMT(status.st_mode) != stat.S_IFMT(output.mode) or stat.S_ISLNK(output.mode):
        return False
    return stat.S_ISDIR(output.mode) or (not output.sight and os.access(output.path, os.W_OK))


def _fill(path: str, source: Source) -> None:
    """Add to a file if that is enough, as to a table that others may add to as well."""
    with open(path, "wb" if source.start is None else "ab") as file:
        file.writelines(files.read(source.path, source.start or 0, lstat(source.path).st_size))
    with suppress(PermissionError):
        os.utime(path)


def _describe(output: Output) -> None:
    path, status = output.path, lstat(output.path)
    if (status.st_uid, status.st_gid) != output.owner:
        with suppress(PermissionError):  # It was a colleague's, and has been made anew.
            os.chown(path, *output.owner, follow_symlinks=False)
    wanted, present = dict(output.attributes), dict(_attributes(path))
    for name in present.keys() - wanted.keys():
        os.removexattr(path, name, follow_symlinks=False)
    for name, value in wanted.items() - present.items():
        os.setxattr(path, name, value, follow_symlinks=False)
    if lstat(path).st_mode != output.mode:
        os.chmod(path, stat.S_IMODE(output.mode))
    if output.time_ns:
        with suppress(PermissionError):
            os.utime(path, ns=(output.time_ns, output.time_ns), follow_symlinks=False)
