"""Checking and storing a call's declared files, and clearing them away."""

import os
from contextlib import suppress
from stat import S_IRUSR, S_IRWXU, S_ISDIR, S_ISLNK, S_ISREG
from typing import Any

from tessel.protocol.peeks import FOLLOWED
from tessel.protocol.work import LARGE_BYTES, Call
from tessel.store.parts import checksum, checksum_all
from tessel.store.recipes import BLOCK_BYTES
from tessel.trees import tree
from tessel.trees.census import Changes
from tessel.trees.tree import DIRECTORY, PERMISSIONS_SHIFT, READ, REPLACES, WRITE, Packed, Tree
from tessel.values import errors, handles
from tessel.values.uses import name_of
from tessel.worker import rooting
from tessel.worker.files import inodes, linking, mentions, order, patching
from tessel.worker.files.catalog import Catalog
from tessel.worker.files.footprint import is_inside
from tessel.worker.files.layout import Layout, Use, is_protected
from tessel.worker.files.shelf import Shelf
from tessel.worker.files.statuses import Asking
from tessel.worker.storage import Inputs, Outputs

Notes = list[tuple[str, Any]]  #: What the script's file table has to know about a call.


def _make_packable(path: str) -> None:
    """Remove pipes, sockets and devices, and let all else be read."""
    with suppress(FileNotFoundError):
        mode = os.lstat(path).st_mode
        if S_ISDIR(mode):
            os.chmod(path, mode | S_IRWXU)
            for name in os.listdir(path):
                _make_packable(f"{path}/{name}")
        elif S_ISREG(mode):
            os.chmod(path, mode | S_IRUSR)
        elif not S_ISLNK(mode):
            os.unlink(path)


def _sides_of_queries(path: str, changes: Changes, items: dict[str, tree.Item]) -> list[str]:
    """Return the new files, with no data, that SQLite leaves beside a database that it has read."""
    sides = []
    for name in (name for name, old in changes.items() if not old and name in items):
        is_side = name.endswith("-shm") or (name.endswith("-wal") and not items[name][2])
        if is_side and (main := items.get(name[:-4])) and S_ISREG(main[1]):
            with open(path + name[:-4], "rb") as database:
                sides += [name] if database.read(6) == b"SQLite" else []
    return sides


class Collector:
    """Collects the files of one unit's calls."""

    def __init__(
        self,
        root: str,
        shelf: Shelf,
        unstored: set[int],
        inputs: Inputs,
        outputs: Outputs,
        notes: Notes,
    ) -> None:
        self._root, self._shelf, self._notes = root, shelf, notes
        self._unstored, self._inputs, self._outputs = unstored, inputs, outputs
        #: Of the call to collect: the folders that it has dated, and whether it has set owners.
        self.dated: list[str] = []
        self.has_owners = False
        self.unlinked: set[str] = set()  #: Where it has removed or replaced a file.
        self.left: dict[str, tuple[int, int]] = {}  #: The mode and size of each of its outputs.
        self.given: set[str] = set()  #: Outputs at which it found an older file, not a stand-in.
        self.permitted: set[str] = set()  #: Those that get the permissions of a file on disk.
        self.has_overlaid = False  #: Whether it filled a blank, in place of a pending folder.

    def collect(
        self, call: Call, layout: Layout, appended: set[str], *, failed: bool, is_open: bool
    ) -> list[str]:
        """Return what the task did wrong. `is_open` says that an output may yet change."""
        self._layout, self._appended, self._is_open = layout, appended, is_open
        self.left, self.permitted, self.has_overlaid = {}, set(), False
        if asking := layout.asking():
            self._outputs.timed[call.ticket] = asking is Asking.SURE
        written = [use for use in layout.uses if use.mode & WRITE]
        self._notes += [("moves", moves.end()) for moves in layout.moves]
        faults = [self._check(use) for use in layout.uses if use.is_checked]
        faults += map(self._remove_link, layout.links)
        self._ticket, first = call.ticket, call.outputs.stop - len(written)
        # A file that is renamed keeps its blocks.
        stock = next((use.catalog.stock for use in written if use.catalog.stock), None)
        for use in written:
            use.catalog.stock = use.catalog.stock or stock
        for folder in layout.missing:
            with suppress(OSError):
                mode = os.lstat(self._root + folder).st_mode
                if S_ISDIR(mode) and mode & 0o666 != layout.usual_mode & 0o666:
                    self._notes.append(("folder", (folder, mode)))
                    os.chmod(self._root + folder, mode | S_IRWXU)  # The outputs have to come out.
        self._reviewed: list[order.Output] = []
        found = [(use, v, self._review(use, v, failed)) for v, use in enumerate(written, first)]
        if note := layout.order.stamp(self._reviewed):
            self._outputs.orders[call.ticket] = note
        self._outputs.written.update(layout.order.date(self._reviewed))
        changes = [(use, each) for use, _, each in found if isinstance(each, dict)]
        blind = [use.real for use in written if use.mode & REPLACES and not use.sources]
        if note := inodes.fates(changes, sorted({*layout.occupied, *blind}), self.unlinked):
            self._notes.append(("fates", note))
        faults += [self._store(*each, failed) for each in found]
        handles.shelved.clear()
        for use in layout.uses:
            place = None
            if use.is_held and self._shelf.readers[version := use.sources[0][0]] > 1:
                tree.move(self._root + use.real, place := self._shelf.hold(version, use.catalog))
            elif not any(faults):
                place = self._shelf.put_away(self._root + use.real, use.catalog)
            else:
                tree.remove(self._root + use.real)
            if place:
                handles.shelved[place] = use.real
            for version, _, _ in use.sources:
                self._shelf.finish_reading(version)
        return [fault for fault in faults if fault]

    def end(self) -> None:
        """End the unit. What is still held, the calls that did not run would have read."""
        shelf = self._shelf
        for version, path in reversed(list(shelf.held.items())):
            catalog = shelf.catalogs[version]
            if version in self._unstored:
                for name in catalog.census.update(path, thoroughly=True):
                    catalog.checksums.pop(name, None)
                if not self._patch(version, path, catalog):
                    self._add_whole(version, shelf.pack(version), catalog)
            shelf.put_away(shelf.held.pop(version), catalog)

    def _remove_link(self, link: str) -> str | None:
        """Say what is wrong if the task has changed a link that leads to a declared path."""
        private, declared = self._root + link, self._layout.declared
        if link in declared or is_inside(link, declared):
            return None
        with suppress(OSError):
            if os.readlink(private) == self._layout.links[link]:
                os.unlink(private)
                return None
        tree.remove(private)
        fix = "remove it in the script first, or pass its folder as a ReadWriteDir"
        return str(errors.unsent(f"the task removed or replaced the link {link}; {fix}"))

    def _check(self, use: Use) -> str | None:
        """Say what is wrong if the task changed a path that it may only read."""
        root, written = self._root, self._layout.written | use.joined
        path, catalog, items = root + use.real, use.catalog, {}
        with suppress(ValueError, PermissionError):
            changes, items = catalog.census.update(path), catalog.census.items
            if changes and (sides := _sides_of_queries(path, changes, items)):
                for name in sides:
                    tree.remove(path + name)
                changes = catalog.census.update(path) | changes
            if not (changes := {n: old for n, old in changes.items() if old != items.get(n)}):
                return None
            if use.is_linked and (old := changes.get("")):
                if linking.is_untouched(old, items.get("")):
                    return None
                if linking.is_same_file(old, items.get("")):
                    self._inputs.tree(use.sources[0][0])  # This raises if the store is damaged.
            # Some libraries open files for writing and change nothing, so only the bytes can tell.
            catalog.key = None
            catalog.note_young(changes)
            if use.is_held and catalog.has_same_bytes(path, changes):
                return None
            if use.is_linked:
                identity = self._inputs.identity(use.sources[0][0])
                if checksum_all(Packed(path)) == identity[1]:
                    catalog.key = None if catalog.census.linked else (identity, "")
                    return None
            elif not use.is_held and os.path.lexists(path):
                now = checksum_all(Packed(path, written))
                tree.move(path, aside := next(self._shelf.places))
                if use.sources:
                    self._layout.extract(use, path, use.sources)
                for place in written:
                    if place.startswith(path + "/"):
                        os.makedirs(os.path.dirname(place), exist_ok=True)
                before = checksum_all(Packed(path, written))
                tree.remove(path)
                tree.move(aside, path)
                if now == before:
                    return None
        use.is_held = False  # No other call may have it. If need be, it is made again.
        kind = "Dir" if use.mode & DIRECTORY else "File"
        return f"the task changed {use.spelling}, a Read{kind}; declare it as ReadWrite{kind}"

    def _review(self, use: Use, version: int, failed: bool) -> Changes | Exception:
        """Find what a call has done to an output, or why that cannot be stored."""
        path, layout, catalog = self._root + use.real, self._layout, use.catalog
        if is_protected(use.mode):
            with suppress(FileNotFoundError):
                if not (status := os.lstat(path)).st_mtime_ns and not status.st_size:
                    os.unlink(path)
        elif (permissions := use.mode >> PERMISSIONS_SHIFT) and not use.mode & READ:
            with suppress(FileNotFoundError):  # Opening a file for writing keeps its permissions.
                if os.lstat(path).st_mode == self._layout.usual_mode and use.real not in self.given:
                    os.chmod(path, permissions)
                    self.permitted.add(use.real)
        folder = use.real.rpartition("/")[0]
        is_made = folder in self._layout.missing and os.path.isdir(self._root + folder)
        catalog.has_folder |= is_made or bool(catalog.census.items)
        is_stored = failed or version not in self._unstored
        try:
            replaced = use.pins.remove() if use.pins else set()
            for new, old in use.pins.sources.items() if use.pins else ():
                self._notes.append(("renamed", (name_of(use.real + new), name_of(use.real + old))))
            changes = catalog.review(path, thoroughly=is_stored or self._is_open)
            items, stamper = catalog.census.items, catalog.stamper
            assert stamper
            files = {name: items[name][3:5] for name in stamper.take(items, changes, replaced)}
            if self.has_owners:
                stamper.take_owners(path, os.lstat(self._root))
            names = (each[len(use.real) :] for each in self.dated if each.startswith(use.real))
            dated = {name: os.lstat(path + name) for name in names if name in items}
            for name in changes.keys() & items.keys() if layout.has_scratch else ():
                found = mentions.in_file(catalog.content(path, name))
                self._notes += [("named", number) for number in found]
        except (ValueError, PermissionError) as error:
            return error
        folders = {name: (each.st_mtime_ns, each.st_ctime_ns) for name, each in dated.items()}
        source = use.sources[0][0] if use.sources else 0
        self._reviewed.append(order.Output(use.real, version, source, stamper, files, folders))
        return changes

    def _store(
        self, use: Use, version: int, changes: Changes | Exception, failed: bool
    ) -> str | None:
        path = self._root + use.real
        overlaid = use.blank is not None and os.fstat(use.blank).st_nlink > 0
        self.has_overlaid |= overlaid
        if use.blank is not None:
            os.close(use.blank)
        catalog, is_appended, packed = use.catalog, use.real in self._appended, None
        is_stored = failed or version not in self._unstored
        try:
            if isinstance(changes, Exception):
                raise changes
            if any(rooting.in_file(path + name) for name in changes):
                self._outputs.rooted.append(version)
            fault = None if failed else self._check_whole(use, version, changes, overlaid)
            is_sound = not (failed or fault or is_appended)
            if (is_stored or fault) and not (is_sound and self._patch(version, path, catalog)):
                packed = catalog.pack(path, appended=is_appended)
        except (ValueError, PermissionError) as error:
            _make_packable(path)  # The script may catch this, and then gets the other files.
            catalog = use.catalog = Catalog()
            packed, fault = Packed(path), str(error).replace(self._root, "")
        if (item := catalog.census.items.get("")) or not (failed or fault):
            self.left[use.real] = mode, size = item[1:3] if item else (0, 0)
            self._notes.append(("left", (version - self._ticket, mode, size)))
            if not item and mentions.SCRATCH not in use.real:
                self._notes.append(("removed", (name_of(use.real), ("",))))
        if failed or fault:
            self._unstored.discard(version)
        needed, is_shared = version in self._shelf.readers, self._layout.is_nested or self._is_open
        if packed and not (needed or is_shared) and self._complete_in_place(packed):
            self._outputs.add_file(version, path)
        elif packed:
            self._add_whole(version, packed, catalog)
        if is_shared or catalog.census.linked or failed or not use.mode & READ:
            catalog.key = None
        if needed and (self._layout.is_nested or catalog.census.linked):
            copy = self._shelf.hold(version, catalog.copy())
            Tree(packed or Packed(path)).extract(copy)  # As a call on another node finds it.
        elif needed:
            place = self._shelf.hold(version, catalog)
            use.catalog = Catalog()
            if catalog.census.items:
                tree.move(path, place)
        return fault

    def _patch(self, version: int, path: str, catalog: Catalog) -> bool:
        wanted = self._inputs.expected.get(version)
        return patching.store(version, path, catalog, self._outputs, wanted)

    def _add_whole(self, version: int, packed: Packed, catalog: Catalog) -> None:
        self._outputs.add(version, packed)
        catalog.stock = None
        if catalog.size >= BLOCK_BYTES and (part := self._outputs.last_part(version)):
            catalog.whole = part.checksum, part.size
            catalog.key = None if packed.is_linked else ((version, part.checksum), "")

    def _complete_in_place(self, packed: Packed) -> bool:
        return not self._is_followed(packed) and packed.complete_in_place()

    def _is_followed(self, packed: Packed) -> bool:
        is_large = bool(packed.items) and packed.items[0][2] >= LARGE_BYTES
        return is_large and os.path.exists(f"{self._root}/../{FOLLOWED}")

    def _note_names(self, use: Use, version: int, changes: Changes, overlaid: bool) -> None:
        """Tell the script what a folder holds, or what it holds besides what it did."""
        catalog, items = use.catalog, use.catalog.census.items
        has_grown = catalog.listed == use.real and all(map(items.__contains__, changes))
        listed = [name for name, old in changes.items() if not old] if has_grown else items
        # A file that is overwritten would keep its permissions, so those count as one more name.
        modes = ((name, items[name][1]) for name in listed if S_ISREG(items[name][1]))
        unusual = [f"{name}/{mode}" for name, mode in modes if mode != self._layout.usual_mode]
        names = b"".join(checksum(os.fsencode(name)).to_bytes(8) for name in (*listed, *unusual))
        # A scratch folder may have another number in a later run, so it goes by its output.
        folder = version - self._ticket if mentions.SCRATCH in use.real else use.real
        self._notes.append(("listing", (folder, names, overlaid, has_grown)))
        if folder == use.real and (removed := sorted(changes.keys() - items.keys())):
            self._notes.append(("removed", (name_of(use.real), tuple(removed))))
        catalog.listed = use.real

    def _check_whole(self, use: Use, version: int, changes: Changes, overlaid: bool) -> str | None:
        """See that a Write leaves no gap that, line by line, the old content would fill."""
        items, is_appended = use.catalog.census.items, use.real in self._appended
        if items and S_ISDIR(items[""][1]):
            self._note_names(use, version, changes, overlaid)
        stamp = use.catalog.stamps.get("", tree.FRESH) if use.twin else tree.FRESH
        if use.twin and len(items) == 1 and stamp.is_fresh and not stamp.is_replaced:
            deed = f"the task changed {use.spelling}, which an earlier task linked to {use.twin}"
            return str(errors.unsent(f"{deed}; call tessel.sync on their folder first"))
        if use.mode & READ or (items and not is_appended):
            return None
        deed = "appended to" if is_appended else "did not write"
        if use.mode & REPLACES:
            return (
                f"the task {deed} {use.spelling}, where an earlier task's output may be; for the "
                "task to find that, declare the parameter as ReadWriteFile or ReadWriteDir"
            )
        self._notes.append(("incomplete", (use.real, deed)))
        return None
