"""Databases that a killed run has left open.

Their latest changes lie in a side file, such as a write-ahead log, and whoever opens one next moves
those into it. That is the job's change, made by a stranger and with no before-image. So such files
are copied with the seal, and a resume starts from the copies.
"""

import os
import re
import shutil
from collections import defaultdict
from collections.abc import Iterable
from contextlib import closing, suppress
from dataclasses import replace

from tessel.system.removal import remove
from tessel.undo import files, neighbours, stores
from tessel.undo.choices import AS_THEY_ARE, Choice, Notify, Refused
from tessel.undo.jobs import LoggedRun
from tessel.undo.metadata import set_time
from tessel.undo.records import Kind, Look, Record, changed_paths
from tessel.undo.saving import Saver
from tessel.undo.seals import Seal

_FOLDER = "open"  # In a run's folder. Each database has a numbered one in it.
_ENDING = re.compile(r"[-.][^-./]*$")
_OF_SQLITE = "-wal", "-journal"
_LARGEST_BYTES = 1 << 30


def keep(run: LoggedRun, seal: Seal) -> None:
    """Copy them, if there is room and nobody has been quicker."""
    opened, kept = _opened(run.records()), list[list[str]]()
    for main, sides in _by_main_file(seal.paths).items():
        full = [each for each in sides if seal.paths[each].size]
        if not any(main in opened or each.endswith(_OF_SQLITE) for each in full):
            continue
        paths, folder = [main, *sides], f"{run.folder}/{_FOLDER}/{len(kept)}"
        with suppress(OSError):
            room = min(_LARGEST_BYTES, shutil.disk_usage(run.folder).free // 4)
            if sum(map(os.path.getsize, paths)) <= room:
                os.makedirs(folder, exist_ok=True)
                copies = [shutil.copy2(path, folder) for path in paths]
                if all(os.lstat(path).st_ctime_ns <= seal.ended_ns for path in paths):
                    files.sync([folder, *copies])
                    kept.append(paths)
                    continue
        remove(folder)
    if kept:
        files.store(f"{run.folder}/{_FOLDER}/list", kept)


def kept_along(run: LoggedRun, choice: Choice) -> Choice:
    """Add a kept database's side files, which are part of it. Ask about any that only may be."""
    if not choice.kept_paths:
        return choice
    records, kept = run.records(), list(choice.kept_paths)
    updated = {each.path for each in records if (each.kind, each.a) == (Kind.LOOK, Look.UPDATED)}
    changed = changed_paths(records)
    for main in filter(files.is_file, choice.kept_paths):
        folder = os.path.dirname(main)
        beside = (f"{folder}/{name}" for name in files.names_in(folder))
        for side in _by_main_file(changed | {p for p in beside if files.is_within(p, changed)})[
            main
        ]:
            if side.endswith((*_OF_SQLITE, "-shm", ".wal")):
                kept.append(side)
            elif main in updated and files.is_file(side) and not (side in kept or choice.undo):
                raise Refused(
                    f"the stopped job changed {side}, which may hold a part of {main}. To keep that"
                    f" too, add --keep {side}. To undo it, add --undo"
                )
    return replace(choice, kept_paths=kept)


def put_back(run: LoggedRun, seal: Seal, choice: Choice, notify: Notify) -> None:
    """Make those that were opened since as the run left them. Refuse if that cannot be done."""
    settled, saver = set(choice.kept_paths), Saver(run.index.id)
    for number, noted in enumerate(files.load(f"{run.folder}/{_FOLDER}/list") or ()):
        folder, main = f"{run.folder}/{_FOLDER}/{number}", run.relocate(noted[0])
        copies = {run.relocate(path): f"{folder}/{os.path.basename(path)}" for path in noted}
        if files.is_within(main, settled) or not files.is_file(main):
            continue
        if files.are_equal(main, copies[main]) or neighbours.is_open_to_write(main):
            continue
        if not _was_only_queried(main, folder):
            if not choice.undo:
                raise Refused(
                    f"{_cause(main)}. To start from it as it is now, add --keep {main}. To start"
                    " from what the job began with, add --undo, which saves what is there now"
                )
            for path in filter(files.exists, copies):
                saver.save_copy(path, path, stores.root_of(run.folder))
            saver.report(notify)
        for path, copy in reversed(copies.items()):
            shutil.copyfile(copy, path)
            set_time(path, os.lstat(copy).st_mtime_ns)
            files.sync([path, os.path.dirname(path)])
    _refuse_uncopied(run, seal, settled)


def _refuse_uncopied(run: LoggedRun, seal: Seal, kept: set[str]) -> None:
    records = run.records()
    changed, sealed_ns = changed_paths(records), os.lstat(f"{run.folder}/seal").st_mtime_ns
    sides = _by_main_file(changed)
    for main, look in _opened(records).items():
        if (main in changed and main not in seal.unchanged) or files.is_within(main, kept):
            continue
        status = files.status_of(main)
        if not status or (status.st_size, status.st_mtime_ns) == (look.b, look.c):
            continue
        # If it changed before the seal was made, that cannot tell who has removed a side file.
        is_unknown = status.st_mtime_ns <= sealed_ns
        is_unknown &= seal.is_late or status.st_mtime_ns >= seal.ended_ns
        if any(
            is_unknown or (each in seal.paths and seal.paths[each].size) for each in sides[main]
        ):
            raise Refused(
                f"{_cause(main)}, where they cannot be undone. Put the original there, and add"
                f" --keep {main}. {AS_THEY_ARE}"
            )


def _cause(main: str) -> str:
    return (
        f"the stopped job had {main} open, and someone else has opened it since. That may have"
        " moved the job's changes into it"
    )


def _was_only_queried(main: str, folder: str) -> bool:
    """Whether it has the very bytes that opening the copies gives, and nothing more to come."""
    import sqlite3  # Few runs need it.

    remove(trial := f"{folder}.trial")
    copy = f"{shutil.copytree(folder, trial)}/{os.path.basename(main)}"
    with suppress(sqlite3.Error), closing(sqlite3.connect(copy)) as connection:
        connection.execute("pragma schema_version")
    sides = filter(None, (files.status_of(main + ending) for ending in _OF_SQLITE))
    is_same = files.are_equal(main, copy) and not any(each.st_size for each in sides)
    remove(trial)
    return is_same


def _opened(records: list[Record]) -> dict[str, Record]:
    """Return the old files that a run has opened to change."""
    looks = (each for each in records if each.kind == Kind.LOOK)
    return {each.path: each for each in looks if each.a == Look.UPDATED and each.b >= 0}


def _by_main_file(paths: Iterable[str]) -> dict[str, list[str]]:
    found = defaultdict(list)
    for path in paths:
        if (main := _ENDING.sub("", path)) != path and not stores.is_inside(path):
            found[main].append(path)
    return found
