"""The undeclared files that a call finds besides its node's: the script's, and earlier tasks'.

The master names those from other units. Within a unit, they are handed from call to call here.
"""

import os
import time
from collections.abc import Set
from stat import S_IFREG, S_IWUSR

from tessel.protocol.tags import to_carry
from tessel.protocol.work import Body, Call
from tessel.trees import sights, tree
from tessel.trees.sights import FOLDER, MISSING, Shape, Sight
from tessel.trees.tree import Packed, Tree
from tessel.values import locks, origin
from tessel.values.uses import Deed, Read, Shown, Uses, Write, path_of
from tessel.worker.files.exempt import with_parents
from tessel.worker.files.footprint import is_inside
from tessel.worker.files.stand_ins import OldFiles
from tessel.worker.files.table import EXPIRING
from tessel.worker.files.view import View
from tessel.worker.storage import Inputs

_MAX_JOINED_BYTES = 64 * 2**20
_STEP_NS = 1000
_UNDO = 2**62  # No blob has this number.


class Given:
    """One unit's."""

    def __init__(self, view: View, body: Body, inputs: Inputs) -> None:
        self._view, self._body, self._inputs = view, body, inputs
        self._loaded: dict[int, Uses] = {}  # By ticket or blob.
        self._carried: dict[int, list[int]] = {}  # Tickets, by the version that hands them on.
        self._tickets: list[int] = []  # Those that the running call was given.
        self.sights: dict[str, Sight] = {}  #: What the running call was given, by path.
        self.modes: dict[str, int] = {}  #: Those that its folders were given.
        self._set_modes: set[str] = set()  # Folders whose modes prevail over the disk's.
        self._hidden: set[str] = set()  # Where it does not see the disk.
        self._found_before: list[Read] = []  # By the running call, if it is done and runs again.
        self.old_files: OldFiles = {}  #: What it was given at its declared paths.
        self.locks: dict[str, list[locks.Lock]] = {}  #: The script's, which it finds taken.
        self._lockers: list[int] = []  # Descriptors.

    @property
    def has_any(self) -> bool:
        return bool(self._body.given or self._carried)

    def choose(self, call: Call) -> list[int]:
        """Return the blobs and tickets that a call is given, oldest first."""
        named = self._body.given.get(call.ticket, [])
        tickets = {version for version in named if version > 0}
        if call.kind not in self._body.refusing:
            tickets.update(*(self._carried.get(version, ()) for version in call.inputs))
        if call.ticket in tickets:  # It is done, and runs again. Its writes may be on disk by now.
            tickets.remove(call.ticket)
            reads = self._found_before = Uses.load(self._inputs.read(call.ticket))[0].reads
            self._loaded[-_UNDO] = undo = Uses()
            for read in reads:
                if read.sight == MISSING and not read.or_folder:
                    undo.add(read.path, Deed.REMOVE, MISSING, Packed(""))
                elif read.content:
                    undo.add(read.path, Deed.PUT, read.sight, read.content)
            named = [-_UNDO]
        self._tickets = sorted(tickets)
        return [*(version for version in named if version < 0), *self._tickets]

    def folders(self, call: Call) -> dict[str, bool]:
        """Return whether a folder is at each path that the script has given a call, or it found."""
        gifts = self._from_script(self.choose(call))
        found = {read.path: read.sight for read in self._found_before}
        found |= {write.path: write.sight for write in gifts}
        return {path: sight.shape is Shape.FOLDER for path, sight in found.items()}

    def times(self, call: Call) -> list[Shown]:
        """Return those that the script has given, or gave to a call that is now done."""
        given = self._times(self.choose(call))
        before = (each for read in self._found_before for each in read.times)
        return given + [each for each in before if each.exact_at and not each.name]

    def lay(self, layers: list[int], declared: set[str]) -> None:
        above = frozenset().union(*map(with_parents, declared))
        contents = self._merge(layers, above - declared)
        given = (write.path for write in self._from_script(layers))
        self.old_files = {
            path: contents.get(path, (None, None)) for path in declared.intersection(given)
        }
        self._hidden -= above
        for path in sorted(self._hidden):
            if declared.isdisjoint(with_parents(path)) and self.shows_disk(os.path.dirname(path)):
                self._view.lay(path, None)
        now = time.time_ns()
        for each in self._times(layers):
            if (path := path_of(each.name)) in contents and not each.is_change:
                contents[path] = contents[path][0], each.time_ns
        for rank, (path, (content, when)) in enumerate(contents.items(), -len(contents)):
            if not declared.isdisjoint(with_parents(path)):
                continue
            if self.sights[path] == FOLDER:
                self._view.lay_folder(path)
            else:
                self._view.lay(path, content, now + rank * _STEP_NS if when is None else when)
        for each in self._times(layers):
            path = path_of(each.name)
            status = sights.status_of(self._view.root * (path in contents) + path)
            if status and each.is_change:
                self._view.statuses.changed[status.st_ino, status.st_ctime_ns] = each.time_ns
            elif status and each.name:
                self._view.statuses.finer[status.st_ino] = each.time_ns
        for write in self._from_script(layers):
            if write.expires and declared.isdisjoint(with_parents(write.path)):
                self._view.table.mark(write.path, EXPIRING)
            if write.locks and os.path.isfile(private := self._view.root + write.path):
                self.locks[write.path] = write.locks
                self._lock(private, write.locks)
        ways = frozenset().union(*map(with_parents, set(map(os.path.dirname, contents))))
        for folder in ways - above - with_parents(origin.directory):
            if declared.isdisjoint(with_parents(folder)):
                self._view.give_folder(folder, None, is_private=False)
        for path, (content, _) in contents.items():
            if self.sights[path] == FOLDER and declared.isdisjoint(with_parents(path)):
                self._give_folder(path, content.items[0][1], has_outputs=path in above)
        self._view.return_to_directory()

    def unlock(self) -> None:
        while self._lockers:
            os.close(self._lockers.pop())

    def hand_on(self, call: Call, uses: Uses | None) -> None:
        sizes = {ticket: self._loaded[ticket].size for ticket in self._tickets}
        carried = to_carry(sizes) if sizes else []
        if uses and uses.writes:
            self._loaded[call.ticket] = uses
            carried.append(call.ticket)
        if carried:
            self._carried.update(dict.fromkeys(call.outputs, carried))
        self._tickets, self.sights, self._hidden, self._found_before = [], {}, set(), []
        self.old_files, self.locks, self.modes, self._set_modes = {}, {}, {}, set()

    def is_remade(self, call: Call) -> bool:
        return call.ticket in self._body.remade

    def changed_input(self, uses: Uses, outputs: range) -> str:
        """Return a file that a done call now finds otherwise, if no checksum would show that."""
        for read in self._found_before:
            if read.was_given and read.old and read.sight != MISSING and not read.content:
                return read.path
        if not self._found_before or not any(map(self._is_used_unchecked, outputs)):
            return ""
        now = {read.name: read for read in uses.reads if _is_plain(read)}
        for read in filter(_is_plain, self._found_before):
            if _differ(read, now.get(read.name, read)):
                return read.path
        return ""

    def at(self, path: str) -> Sight | None:
        """Return what the call was given at a path, if it does not see the disk there."""
        if (sight := self.sights.get(path)) is None and self._hidden:
            return None if self._hidden.isdisjoint(with_parents(path)) else MISSING
        return sight

    def shows_disk(self, folder: str) -> bool:
        return self._hidden.isdisjoint(with_parents(folder))

    def names_in(self, folder: str, on_disk: set[str]) -> tuple[set[str], list[str]]:
        """Return the names that the call found in a folder, and those that are not the disk's."""
        names = on_disk.copy()
        given = [path for path in {*self.sights, *self._hidden} if os.path.dirname(path) == folder]
        for path in given:
            (names.add if path in self.sights else names.discard)(os.path.basename(path))
        return names, sorted(map(os.path.basename, given))

    def _from_script(self, layers: list[int]) -> list[Write]:
        """A scout's gifts are guesses. They count only where the call's reads will be checked."""
        blobs = [] if self._body.ahead else [each for each in layers if each < 0]
        return [write for each in blobs for write in self._load(each).writes]

    def _give_folder(self, path: str, mode: int, *, has_outputs: bool) -> None:
        is_private = not (self.shows_disk(path) and os.path.isdir(path))
        if is_shown := is_private or path in self._set_modes:
            self.modes[path] = mode
            mode |= S_IWUSR * (has_outputs and is_private)  # Those have to come out.
        self._view.give_folder(path, mode if is_shown else None, is_private=is_private)

    def _times(self, layers: list[int]) -> list[Shown]:
        reads = (read for each in layers if each < 0 for read in self._load(each).reads)
        return [each for read in reads for each in read.times]

    def _lock(self, private: str, held: list[locks.Lock]) -> None:
        must_write = any(lock.kind != "FLOCK" and not lock.is_shared for lock in held)
        self._lockers.append(os.open(private, os.O_RDWR if must_write else os.O_RDONLY))
        for lock in held:
            locks.take(self._lockers[-1], lock)

    def _is_used_unchecked(self, version: int) -> bool:
        body = self._body
        is_used = version not in body.unstored or any(version in call.inputs for call in body.calls)
        return is_used and version not in body.expected

    def _load(self, version: int) -> Uses:
        if version not in self._loaded:
            self._loaded[version] = Uses.load(self._inputs.read(version))[0]
        return self._loaded[version]

    def _merge(self, layers: list[int], ways: Set[str]) -> dict[str, tuple[Tree, int | None]]:
        """Return each path's content and any time that it must have, oldest first.

        `ways` are the folders above declared paths. Looks at those are not checked, so a scout's
        guess that one is a file or a link is left out.
        """
        contents: dict[str, tuple[Tree, int | None]] = {}
        for version in layers:
            uses, is_guess = self._load(version), self._body.ahead and version < 0
            for index, write in enumerate(uses.writes):
                path, sight, content = write.path, write.sight, uses.content(index)
                if is_guess and path in ways and sight not in (FOLDER, MISSING):
                    continue
                if write.deed is Deed.APPEND and write.start:
                    base, known = contents.pop(path, None), self.sights.pop(path, MISSING)
                    if base is None or not known.size == write.start < _MAX_JOINED_BYTES:
                        continue
                    content = _joined(base[0], content)
                    sight = sights.in_tree(content)
                if write.deed is Deed.REMOVE:
                    for each in [each for each in contents if path in with_parents(each)]:
                        del contents[each], self.sights[each]
                    self._hidden.add(path)
                elif write.sets_folder_mode or not sight == self.sights.get(path) == FOLDER:
                    if write.sets_folder_mode:
                        self._set_modes.add(path)
                    contents.pop(path, None)
                    contents[path], self.sights[path] = (content, write.mtime_ns), sight
        # A task that lacked a link has asked for the paths behind it by that name.
        ends = {path for path, sight in self.sights.items() if sight != FOLDER}
        for path in [path for path in contents if is_inside(path, ends)]:
            del contents[path], self.sights[path]
        self._hidden = {path for path in self._hidden if not is_inside(path, ends)}
        return contents


def _is_plain(read: Read) -> bool:
    is_vague = read.sight.shape in (Shape.ANYTHING, Shape.UNSTEADY) or read.is_of_size
    return not is_vague and bool(read.name or read.is_listing)


def _differ(before: Read, now: Read) -> bool:
    old, new = before.sight, now.sight
    if before.or_folder and new == FOLDER:
        return False
    if old.digest and new.digest:
        return old.digest != new.digest
    is_redated = bool(old.mtime_ns and new.mtime_ns) and old.mtime_ns != new.mtime_ns
    return (old.shape, old.size) != (new.shape, new.size) or is_redated


def _joined(*files: Tree) -> Tree:
    items = [file.item("") or (S_IFREG, b"") for file in files]
    return Tree(tree.pack_one(items[0][0], b"".join(data for _, data in items)))
