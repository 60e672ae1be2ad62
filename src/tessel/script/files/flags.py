"""A job's *flag*, which tells a run with none of its records that it has updated files here.

Journals are in one TESSEL_HOME, and ledgers on one cluster. So the flag lies with the files: it is
an extended attribute of the working directory, which no listing shows. A file system that refuses
those gets a hidden file instead, as far above as a stash would be.
"""

import os
import time
from collections.abc import Iterable
from contextlib import suppress
from functools import partial
from os import access, lstat  # By name, because the ones in `os` get wrapped.
from pathlib import Path
from typing import TypeVar

import msgspec
import xxhash

from tessel.script.files import uses
from tessel.script.files.homes import at_last
from tessel.script.files.log import Log
from tessel.script.files.names import parents
from tessel.script.files.stashes import folders_above, packed, state_of
from tessel.script.files.trail import Trail
from tessel.script.files.uses import Use
from tessel.script.link import JobStopped, Link
from tessel.store.parts import checksum_all
from tessel.values import clocks, tree
from tessel.wire.durable import sync_path, write_durably
from tessel.wire.job_names import title_of

_START_BYTES = 64  # A journal of 0.3 or later names its directory within these.
_WITNESSES = 4  # All of a folder's attributes may have to fit into 4 kB.
_MOST_SUPERSEDED = 16
_T = TypeVar("_T")


class _Notice(msgspec.Struct, array_like=True):
    job: str
    directory: bytes  #: A copy of the folder may have the attribute too.
    home: bytes
    #: Some of the paths that the job overwrites, each with the checksum of its original.
    witnesses: list[tuple[bytes, int]]
    run: str = ""  #: See `Log.run`. Records that do not have it are older than the files.


class _Label:
    """A few bytes that lie with a folder."""

    def __init__(self, directory: str, key: str) -> None:
        self._directory, self._key, self._attribute = directory, key, f"user.{key}"

    def read(self, kind: type[_T]) -> _T | None:
        for fetch in partial(os.getxattr, self._directory, self._attribute), self._read_file:
            with suppress(OSError, msgspec.DecodeError):
                return msgspec.msgpack.decode(fetch(), type=kind)
        return None

    def write(self, value: object) -> None:
        data = msgspec.msgpack.encode(value)
        try:
            os.setxattr(self._directory, self._attribute, data)
            sync_path(self._directory)
        except OSError:
            with suppress(OSError):
                write_durably(self._file(), data)

    def remove(self) -> None:
        with suppress(OSError):
            os.removexattr(self._directory, self._attribute)
        with suppress(OSError):
            self._file().unlink()

    def remove_at_exit(self) -> None:
        at_last("removexattr", os.fsencode(self._directory), self._attribute.encode())
        with suppress(OSError):
            at_last("unlink", bytes(self._file()))

    def _read_file(self) -> bytes:
        return self._file().read_bytes()

    def _file(self) -> Path:
        status = lstat(self._directory)
        place = xxhash.xxh3_64_hexdigest(os.fsencode(self._directory))
        for folder in folders_above(self._directory.rstrip("/")):
            if lstat(folder).st_dev == status.st_dev and access(folder, os.W_OK):
                return Path(folder, f".{self._key}-{place}")
        raise PermissionError


class Superseded:
    """A folder's journals that a run took over from the ledger, since they were out of its reach.

    Their job may have ended since. Back on their machine, they would pass for a lost job's.
    """

    def __init__(self, directory: str) -> None:
        self._label = _Label(directory, "tessel-superseded")

    def names(self) -> list[str]:
        return self._label.read(list[str]) or []

    def add(self, name: str) -> None:
        if name not in (names := self.names()):
            self._label.write([*names, name][-_MOST_SUPERSEDED:])

    def discard(self, name: str) -> None:
        if name in (names := self.names()):
            names.remove(name)
            self._label.write(names) if names else self._label.remove()


class Flag:
    """That of one command in one folder."""

    def __init__(self, directory: str, name: str) -> None:
        self.directory = directory
        key = xxhash.xxh3_64_hexdigest(os.fsencode(title_of(name)))
        self._label = _Label(directory, f"tessel-{key}")
        self._own: _Notice | None = None

    def read(self) -> _Notice | None:
        notice = self._label.read(_Notice)
        return notice if notice and notice.directory == os.fsencode(self.directory) else None

    def raise_for(self, job: str, journal: Log, originals: dict[str, str]) -> None:
        """The job is about to overwrite these paths. Their values say where the originals are."""
        home = os.fsencode(os.path.dirname(journal.file))
        own = self._own or _Notice(job, os.fsencode(self.directory), home, [], journal.run)
        inputs = [path for path, item in originals.items() if item]
        if not (new := inputs[: _WITNESSES - len(own.witnesses)]):
            return
        for path in new:
            name = os.fsencode(path.removeprefix(self.directory))
            own.witnesses.append((name, checksum_all(packed(originals[path]))))
        self._own = own
        self._label.write(own)

    def may_concern(self, path: str) -> bool:
        """Whether it is up, for a job that may have overwritten this path."""
        names = (
            [os.fsdecode(name) for name, _ in notice.witnesses] if (notice := self.read()) else []
        )
        paths = (os.path.join(self.directory, name) for name in names)
        return len(names) == _WITNESSES or any(uses.is_within(path, each) for each in paths)

    def forget_run(self, notice: _Notice) -> None:
        self._label.write(msgspec.structs.replace(notice, run=""))

    def lower(self, job: str = "", *, at_exit: bool = False) -> None:
        """Remove it, if it is that job's."""
        if (notice := self.read()) and job in ("", notice.job):
            self._label.remove_at_exit() if at_exit else self._label.remove()


class LostJob:
    """Another job of this command has updated files here, and this run cannot undo that.

    Or a run of this job has, and its records have since come back from an older backup. This run
    may read the files, or make them anew. It stops if it overwrites one that it has read.
    """

    def __init__(self, home: bytes, paths: set[str] | None = None, *, is_own: bool = False) -> None:
        """`paths` are those that it has updated, if they are known."""
        self._paths, self._is_own = paths, is_own
        self._spared: set[str] = set()
        self._home, self._started_ns = os.fsdecode(home), time.time_ns()
        self._read: set[str] = set()  # Paths that held something from before this run.

    @classmethod
    def find(cls, flag: Flag, link: Link, home: str, strays: list[str]) -> "LostJob | None":
        """Call it before the journals in `home`, and its `strays`, are used."""
        if not (notice := flag.read()):
            return cls._of_earlier_release(flag.directory, link, home)
        files = *Path(home).glob("*.log"), *map(Path, strays)
        journals = {file.name: file for file in files if file.name.startswith(f"{notice.job}.")}
        if is_own := notice.job == link.ready().job_id:
            run = notice.run.encode()
            if not run or any(run in each.lines for each in Trail(link, "").earlier()):
                return None
            with suppress(OSError):
                if any(run in file.read_bytes() for file in journals.values()):
                    flag.forget_run(notice)  # This run is about to use that journal up.
                    return None
        elif journals.keys() - Superseded(flag.directory).names():
            _refuse_older_job(link, home)
            return None
        paths = {os.fsdecode(os.path.join(notice.directory, n)): was for n, was in notice.witnesses}
        back = [path for path in paths if checksum_all(packed(path)) == paths[path]]
        if len(back) == len(paths):
            flag.lower()  # The user has put the originals back.
            return None
        (lost := cls(notice.home, is_own=is_own)).spare(back)
        return lost

    @classmethod
    def _of_earlier_release(cls, directory: str, link: Link, home: str) -> "LostJob | None":
        """That raised no flag, and its journal does not say its command."""
        for file in Path(home).parent.glob("*/*.log"):
            with suppress(OSError), file.open("rb") as log:
                if str(file.parent) == home or b'["directory"' in (start := log.read(_START_BYTES)):
                    continue
                journal = Log.parse(str(file), start + log.read())
                inside = (path for path in journal.originals if path.startswith(directory))
                paths = {path for path in inside if state_of(path) in journal.states.get(path, ())}
                if paths and not file.name.startswith(link.ready().job_id):
                    return cls(bytes(file.parent), paths)
        return None

    def spare(self, paths: Iterable[str]) -> None:
        """These hold their originals again."""
        self._spared.update(paths if self._is_own else ())

    def before_use(self, use: Use) -> None:
        if use.kind in uses.READS and use.path not in self._read:
            times = [item[4] for item in tree.signature(use.path) if item[4]]
            if times and min(times) < self._started_ns + clocks.lead(os.path.dirname(use.path)):
                self._read.update((use.path, *(folder + "/" for folder in parents(use.path))))
        if use.kind == uses.UPDATE:
            self.before_overwriting([use.path])

    def before_overwriting(self, paths: list[str]) -> None:
        for path in paths:
            if self._paths is not None and self._paths.isdisjoint((path, *parents(path))):
                continue
            is_read = not self._read.isdisjoint((path, path + "/", *parents(path)))
            if is_read and self._spared.isdisjoint((path, *parents(path))):
                if self._is_own:
                    raise JobStopped(
                        f"this run may update {path} twice: a run of this job has updated files"
                        " here since its records were made, as when those come from a backup. Put"
                        " back the newer records, or the files that the job began with. To go on"
                        " from the files as they are now, add --fresh"
                    )
                raise JobStopped(
                    f"this run may update {path} twice: an earlier run of this command has updated"
                    " files here, and was not seen to end. Its job is not on this cluster, and its"
                    f" originals went to {self._home}. If it did not finish, resume it with that"
                    " TESSEL_HOME and its cluster. To go on from the files as they are now, add"
                    " --fresh"
                )


def _refuse_older_job(link: Link, home: str) -> None:
    """Another job has a journal here. If ours had too, and they are gone, that job is the later."""
    own = [run.file for run in Trail(link, "").earlier()]
    if home in map(os.path.dirname, own) and not any(map(os.path.exists, own)):
        raise JobStopped(
            "the heads offer a job that has ended: a later one of this command has updated files"
            " here, and this run would undo that. The heads' records may be from a backup. Restore"
            " their latest records, or add --fresh to go on from the files as they are now"
        )
