"""What a run has done to the user's files, so that it can be undone.

While a task's write is pending, the old file is *set aside*: renamed into a stash on the same file
system, with a dangling link (the *placeholder*) left in its place, so that code which the script's
hooks cannot see fails instead of reading it. If the write is never published, the old file goes
back. If it is, the old file is deleted, unless the run had read it: then it is an *original*, kept
until the job finishes. A resumed run starts by restoring the originals, so that it finds its inputs
as the first run did, and no update is applied twice. What they displace is a *leftover*: see
`tessel.script.files.leftovers`.

Each step is logged before it is taken. When a run ends, its journal is *sealed*: leftovers and what
was set aside go back, and the state of each overwritten path is noted, so that a later edit by the
user is recognised and respected. If the script is killed, a watching shell seals it.
See `tessel.script.files.sealing`.

The log is not synced for each file set aside, so a power cut may lose lines. Nothing is lost with
them: a placeholder names its stash, an item there is named after its path, and unknown items are
never deleted. What is synced also goes to the ledger: see `tessel.script.files.trail`.
"""

import os
import shutil
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from functools import cached_property
from os import access, lstat, readlink  # By name, because the ones in `os` get wrapped.
from stat import S_ISDIR

from tessel.script.files.leftovers import Leftover, differs
from tessel.script.files.log import Log
from tessel.script.files.merge import has_links, is_folder, is_in_use
from tessel.script.files.stashes import (
    FIXTURES,
    LATER,
    PLACEHOLDER,
    copy_tree,
    exists,
    folders_above,
    is_placeholder,
    item_name,
    leave_placeholder,
    link_or_copy,
    move_back,
    remove_from_stash,
    state_of,
    swap_for_placeholder,
    sync_tree,
    sync_trees,
)
from tessel.script.files.tails import ABSENT, Appenders, drop_repeat, move_past_rerun
from tessel.values import tree
from tessel.wire.durable import sync_path
from tessel.wire.renames import new_places


class Journal(Log):
    """The steps that one run takes, each logged first. Use it under `locked`."""

    def __init__(self, file: str, written_as: str = "") -> None:
        super().__init__(file, written_as)
        self._hosts: dict[str, list[str]] = {}  # By folder: where its files' stash may go.
        self.on_stash: Callable[[str], None] = lambda stash: None  #: Before its first use.
        #: Files that had no rows of an earlier run when the script began to add to them.
        self.appended_anew: set[str] = set()
        self.unappended: set[str] = set()  #: Those whose originals are kept, without its rows.

    def temporary(self, folder: str) -> str:
        """Return a free path in `folder`, which is removed if the run dies."""
        self.litter(path := f"{folder}/{self.tag}.new")
        return path

    def set_aside(self, path: str) -> bool:
        """Replace the file at `path` by a placeholder. Return False if it cannot be moved."""
        for item in self._places(path):
            self.record("aside", path, item)
            if path in self.turns:
                self.record("awaits", path, self.turns[path])
            if swap_for_placeholder(path, item):
                return True
            # For a moment nothing will be at the path, and only that line can say why.
            self.insist("aside", path, item)
            try:
                tree.move(path, item)
            except OSError:
                self.record("settled", path)
                continue
            try:
                leave_placeholder(os.path.dirname(item), path)
            except OSError:
                self.put_back(path)
                return False
            return True
        return False

    def put_back(self, path: str) -> None:
        item = self.aside[path]
        if exists(item):
            if place := self._place_after_rename(path):
                move_back(item, place)
            elif self._is_own_placeholder(path) or not exists(path):
                if not exists(os.path.dirname(path) or "/"):
                    print(f"tessel: the folder of {path} is made again for it", file=sys.stderr)
                move_back(item, path)
                if self.originals.get(path) == item:
                    self.record("returned", path)
            elif (leftover := self.leftovers.get(path)) and self._was_to_become(item, leftover):
                copy_tree(item, leftover.item)  # The run died as it made a leftover of it.
                if self.originals.get(path) != item:
                    tree.remove(item)
            elif self.originals.get(path) != item:
                self.save_if_other(item, path)  # Another program has replaced the placeholder.
            elif path not in self.states:  # So it has here, and a resume may still want the item.
                copy_tree(item, spare := item + ".spare")
                self.save_if_other(spare, path)
        self.record("settled", path)

    def _is_own_placeholder(self, path: str) -> bool:
        return is_placeholder(path) and f"/{self.tag}/" in readlink(path)

    def _place_after_rename(self, path: str) -> str:
        """Return where a path's placeholder is, if a folder above it has been renamed."""
        if exists(path):
            return ""
        for folder in (each for each in folders_above(path) if not exists(each)):
            for place in filter(self._is_own_placeholder, new_places(path, folder)):
                if place not in self.aside:
                    return place
        return ""

    def _was_to_become(self, item: str, leftover: Leftover) -> bool:
        is_new = leftover.path not in self.restoring or leftover.path in self.made
        return is_new and is_folder(item) and not exists(leftover.item)

    def keep(self, path: str, *, leaving: bool = False) -> None:
        """Keep the original at `path`, which is about to be changed, or to be removed."""
        item = self.aside.get(path, "")
        if not item and self.can_unappend(path):
            item = self._keep_unappended(path)
        elif not item and exists(path):
            item = next(self._places(path))
            if not leaving and has_links(path):
                self.record("linked", path)
            copy_tree(path, item, link_or_copy if leaving else shutil.copy2)
            sync_tree(item)
        self.record("original", path, item)
        if path in self.unappended and path in self.ends:
            self.record("no-end", path)  # No later run is to cut it.
            Appenders(path, self.file).leave()

    def can_unappend(self, path: str) -> bool:
        """Whether a file is as the job found it, but for rows that a resumed run adds again."""
        if path not in self.appended_anew or self.has_own_progress or self.has_original(path):
            return False
        is_whole = exists(path) and self.ends[path].is_start_of(path)
        return is_whole and not Appenders(path, self.file).are_mixed()

    def _keep_unappended(self, path: str) -> str:
        self.give_tails_back(self.tails.keys() & {path}, last=True)
        self.appended_anew.remove(path)
        self.unappended.add(path)
        if (size := self.ends[path].size) == ABSENT:
            return ""
        if has_links(path):
            self.record("linked", path)
        shutil.copy2(path, item := next(self._places(path)))
        os.truncate(item, size)
        sync_tree(item)
        return item

    def expect_leftover(self, path: str, *, is_doubtful: bool, near: str = "") -> str:
        """Return where a path's leftover is to go, once this is synced: in the stash of `near`."""
        item = f"{os.path.dirname(near or next(self._places(path)))}/{item_name(path)}.left"
        self.record("left", path, [item, is_doubtful])
        return item

    def displace(self, path: str) -> None:
        """Make the expected leftover of a path. That stays in place too, if it cannot be moved."""
        self.sync()
        item = self.leftovers[path].item
        if not (has_links(path) or is_in_use(path)):
            with suppress(OSError):  # It is a mount point, say, or the folder above is read-only.
                return tree.move(path, item)
        copy_tree(path, spare := self.temporary(os.path.dirname(item)))
        sync_tree(spare)
        os.rename(spare, item)
        return sync_path(os.path.dirname(item))

    def give_back(self, paths: Iterable[str]) -> None:
        """Put back what this run has not made again of these paths' leftovers."""
        leftovers = [self.leftovers[path] for path in sorted(paths)]
        due = [leftover for leftover in leftovers if exists(leftover.item)]
        above = {each for left in due for each in (*folders_above(left.path), left.path)}
        tops = list(filter(self.is_accounted_for, above & self.states.keys()))
        self.expect_change(tops)
        self.sync()
        for leftover in due:
            leftover.give_back(self.originals.get(leftover.path, ""))
            if leftover.is_doubtful:
                self.record("touched", leftover.path)
                self.record("changed", leftover.path)
        sync_trees([leftover.path for leftover in due])
        for top in tops:
            self.note_state(top)
        for leftover in leftovers:
            self.record("back", leftover.path)
        self.sync()
        for leftover in due:
            tree.remove(leftover.item)  # Only folders remain, and files that the original has too.

    def spare(self, path: str, *, is_due: bool) -> None:
        """Keep a copy of a file, which goes back if it `is_due` and the run dies."""
        if path in self.spares:
            item = self.spares[path][0]
        else:
            stash = os.path.dirname(next(self._places(path)))
            shutil.copy2(path, draft := self.temporary(stash))
            sync_tree(draft)
            os.rename(draft, item := f"{stash}/{item_name(path)}.first")
        self.record("spare", path, [item, is_due])
        self.sync()

    def overwrite(self, item: str, path: str) -> None:
        """Give a file a copy's content, and save its own."""
        if exists(path):
            shutil.copy2(path, draft := self.temporary(os.path.dirname(next(self._places(path)))))
            self.save(draft, path)
        os.makedirs(os.path.dirname(path), exist_ok=True)
        if not access(path, os.W_OK):
            tree.remove(path)
        shutil.copyfile(item, path)
        with suppress(PermissionError):  # Only a file's owner can set its time.
            shutil.copystat(item, path)
        sync_tree(path)

    def save_spare(self, path: str) -> None:
        if path in self.spares:
            self.save(self.spares[path][0], path)

    def release_spare(self, path: str) -> None:
        tree.remove(self.spares[path][0])
        self.record("no-spare", path)

    def settle_spares(self, *, finished: bool) -> None:
        for path, (item, is_due) in list(self.spares.items()):
            if exists(item) and differs(item, path):
                if not finished and (is_due or not exists(path) or not lstat(path).st_size):
                    self.overwrite(item, path)
                else:
                    self.save_spare(path)
            self.release_spare(path)

    def place_for_tail(self, path: str) -> str:
        return f"{os.path.dirname(next(self._places(path)))}/{item_name(path)}.tail"

    def give_tails_back(self, paths: Iterable[str], *, last: bool = False) -> None:
        for path in list(paths):
            self.tails[path].give_back(path, self.ends[path], self.save, last)
            self.record("tail-back", path)

    def drop_repeats(self, paths: Iterable[str], *, is_cut_short: bool = False) -> None:
        for path in list(paths):
            if path in self.apart and Appenders(path, self.file).are_mixed():
                continue  # Another job may be adding to it now.
            earlier = self.uncut[path], self.spans.get(path, []), self.last_marked.get(path, 0)
            if drop_repeat(path, self.ends[path], *earlier, is_cut_short=is_cut_short):
                self.record("tail-back", path)

    def gather_rows(self) -> None:
        """The job has appended all that it will."""
        for path in self.apart & self.found.keys():
            if not (self.has_own_progress or Appenders(path, self.file).are_mixed()):
                move_past_rerun(path, self.spans.get(path, []), self.found[path])

    def delete(self, item: str, path: str) -> None:
        """Delete the old content of a path, which the script has overwritten."""
        tree.remove(item)

    def save_originals(self) -> None:
        """The job will neither restore these nor finish."""
        for path, item in self.originals.items():
            if item and self.originals.keys().isdisjoint(folders_above(path)):
                self.save_if_other(item, path)
            elif exists(item):
                self.save(item, path)

    def save_if_other(self, item: str, path: str) -> None:
        if exists(item) and differs(item, path):
            self.save(item, path)
        remove_from_stash(item)

    def is_accounted_for(self, path: str) -> bool:
        known = self.states.get(path, [])
        if path in self.originals:
            known = [*known, state_of(self.originals[path])]
        return not known or not exists(path) or state_of(path) in known

    @cached_property
    def unchanged(self) -> set[str]:
        """The paths that were found as the run left them, or that it was cut off while changing."""
        same = {path for path in self.states if state_of(path) in self.states[path]}
        self.changed |= self.changing - same
        same |= self.changing
        # A file kept before its folder was is still changed in that folder's original.
        folders = same & self.originals.keys()
        return same | {p for p in self.originals if not folders.isdisjoint(folders_above(p))}

    def moved(self, old: str, new: str) -> "Journal":
        """Return what the run made, for a directory that has been moved or copied since."""
        moved = Journal(self.file)
        moved.is_sealed, moved.has_own_progress = self.is_sealed, self.has_own_progress
        for path in self.made - self.originals.keys():
            place = new + path.removeprefix(old) if path.startswith(old) else path
            moved.made.add(place)
            if path in self.states:
                moved.states[place] = self.states[path]
        for path in (path for path in self.created if path.startswith(old)):
            moved.created.add(new + path.removeprefix(old))
        for path in (path for path in self.ends if path.startswith(old)):
            moved.ends[place := new + path.removeprefix(old)] = self.ends[path]
            earlier = self.append_uses.get(path, ())
            moved.append_uses[place] = {use._replace(path=place) for use in earlier}
        return moved

    def unverified(self) -> set[str]:
        """Return the folders that it made, if it died before their states could be noted."""
        return set() if self.is_sealed else set(filter(exists, self.made - self.states.keys()))

    def close(self, *, delete: bool) -> None:
        if not self.is_open:
            return
        if delete:
            for path, item in self.originals.items():
                try:
                    self.delete(item, path)
                except OSError as error:  # It may hold another user's folder.
                    print(f"tessel: an earlier {path} stays in {item}: {error}", file=sys.stderr)
            for stash in self.stashes:
                with suppress(OSError):
                    for name in set(os.listdir(stash)) - FIXTURES:
                        status = lstat(f"{stash}/{name}")
                        if not S_ISDIR(status.st_mode) and status.st_nlink > 1:
                            os.unlink(f"{stash}/{name}")  # It never left its path.
                    if set(os.listdir(stash)) <= FIXTURES:
                        tree.remove(stash)
            tree.remove(self.file)
        self._close()

    def hosts_near(self, path: str) -> list[str]:
        """Return folders to keep things in: first those that `path` can be renamed to."""
        home, device = os.path.dirname(self.file), lstat(path).st_dev
        above = [f for f in folders_above(path) if lstat(f).st_dev == device]
        above = [folder for folder in above if access(folder, os.W_OK)]
        return [home, *above] if lstat(home).st_dev == device else [*above, home]

    def _places(self, path: str) -> Iterator[str]:
        """Yield free paths in stashes, first those that `path` can be renamed to.

        A stash on another file system than the journal goes as far up as it can, out of the way of
        the folders that the script lists, packs and removes.
        """
        parent = os.path.dirname(path)
        if (hosts := self._hosts.get(parent)) is None:
            hosts = self.hosts_near(path)
            self._hosts = {parent: hosts}
        for host in hosts:
            if (stash := f"{host}/{self.tag}") not in self.stashes:
                self.record("stash", stash)
                if host != os.path.dirname(self.file):
                    self.sync()
                os.mkdir(stash, 0o700)
                with suppress(OSError):  # With no links, there will be no placeholders either.
                    os.symlink(self.file, f"{stash}/journal")
                    os.symlink(stash + PLACEHOLDER, f"{stash}/placeholder")
                self.on_stash(stash)
            yield f"{stash}/{item_name(path)}{LATER * (path in self.originals)}"
