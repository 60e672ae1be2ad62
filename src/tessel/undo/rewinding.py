"""Undoing a log in memory, on a model of the paths that it names.

The records are read from last to first. What comes out is their net effect: where each file and
folder must go, and which bytes and modes it must get. Nothing on disk is changed here.
"""

import os
import stat
from collections import defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from tessel.undo import files, stores
from tessel.undo.records import DONE, Kind, Record

Block = tuple[str, int, int]  # A before-image, and the start and end of some bytes in it.


@dataclass(eq=False)
class Node:
    """A file or folder."""

    now: str  #: Its path on disk, which may be in the store. A folder to be made has none.
    status: os.stat_result | None = None
    home: "tuple[Node, str] | None" = None  #: The folder that holds it now, and its name there.
    children: "dict[str, Node | None]" = field(default_factory=dict)  #: Those that were asked for.
    then: str = ""  #: Its path after the undo. A leftover has none.
    must_move: bool = False
    is_needed: bool = True  #: False for a folder that only the model needs, while it is empty.
    #: The records about its bytes and metadata, each after its place in the log.
    history: list[tuple[int, Record]] = field(default_factory=list)
    size: Record | None = None  #: The earliest such. The same goes for `meta`.
    blocks: list[Block] = field(default_factory=list)  #: In the order in which they go back.
    rows: Record | None = None
    meta: Record | None = None
    time_ns: int | None = None

    @property
    def is_folder(self) -> bool:
        return self.status is None or stat.S_ISDIR(self.status.st_mode)

    @property
    def is_file(self) -> bool:
        return self.status is not None and stat.S_ISREG(self.status.st_mode)

    def has_inode(self, record: Record) -> bool:
        return self.status is not None and self.status.st_ino == record.inode % 2**64


class _Missing:
    """The paths of files that are not on disk, by where each file was at this place in the log."""

    def __init__(self) -> None:
        self._paths: dict[str, set[str]] = defaultdict(set)
        self._above: set[str] = set()  # Saves a search for most records.

    def add(self, place: str, paths: Iterable[str]) -> None:
        self._paths[place].update(paths)
        self._above.update(files.upwards(place))

    def take(self, top: str) -> dict[str, set[str]]:
        if top not in self._above:
            return {}
        places = [place for place in self._paths if f"{place}/".startswith(f"{top}/")]
        self._above.discard(top)
        return {place: self._paths.pop(place) for place in places}

    def move(self, source: str, target: str) -> None:
        for place, paths in self.take(source).items():
            self.add(target + place[len(source) :], paths)

    def paths(self) -> set[str]:
        return set[str]().union(*self._paths.values())


class Rewound:
    def __init__(
        self,
        records: Sequence[Record],
        kept: Iterable[str] = (),
        *,
        kept_before: Mapping[int, Iterable[str]] = {},
        is_copy: bool = False,
    ) -> None:
        """`kept` are paths that stay as they are. In a copy, inodes mean nothing.

        Those in `kept_before` go back only to that place among the records.
        """
        self.passed_over: list[Record] = []  #: For the sake of those.
        self._missing = _Missing()
        self.lost: dict[str, str] = {}  #: Before-images that are missing, by path.
        self.unused: list[str] = []  #: Those whose change never came about.
        self._lost_inodes: dict[str, int] = {}
        self._root, self._kept, self._is_copy = Node("/"), set(kept), is_copy
        self._above_kept = {each for path in self._kept for each in files.upwards(path)}
        self._place = 0  # In the log.
        self._cleared: dict[str, Node] = {}  # What was at each new name.
        self._touched: dict[Node, None] = {}
        self._blocks: dict[str, list[Block]] = defaultdict(list)
        for record in records:
            if record.kind == Kind.BLOCK:
                self._blocks[record.other].append((record.other, record.a, record.a + record.b))
        for place, record in reversed(list(enumerate(records))):
            self._place = place
            if place + 1 in kept_before:
                self._keep(set(kept_before[place + 1]))
            if (step := _STEPS.get(record.kind)) and self._is_kept(record):
                self.passed_over.append(record)
            elif step:
                step(self, record)
        self._settle(self._root, "")
        self._sum_up()
        self.vanished = self._missing.paths()  #: Old files that a stranger has removed.
        #: All that the undo has to do with.
        self.nodes = [node for node in self._touched if node.then or node.now]

    def coming(self) -> dict[str, Node]:
        """Return what the undo brings to each path."""
        return {node.then: node for node in self.nodes if node.then and node.must_move}

    def keeps(self, path: str) -> bool:
        return files.is_within(path, self._kept)

    def leave(self, paths: Container[str]) -> None:
        """Make no leftovers of what is at these paths, unless it is in the way."""
        spared = {n for n in self.nodes if n.now in paths and not n.then and self.is_free(n.now)}
        self.nodes = [node for node in self.nodes if node not in spared]

    def is_free(self, path: str) -> bool:
        """Whether nothing is at a path after the undo, and its folder is where it is now."""
        folder = self._find(above := os.path.dirname(path).rstrip("/"))
        return bool(folder and folder.now.rstrip("/") == above and not self._find(path))

    def folders_changed(self) -> set[str]:
        """Return the paths, as they are now, of the folders that lose or gain a name."""
        moved = [node for node in self.nodes if node.must_move]
        folders = [node.home[0] for node in moved if node.home]
        folders += filter(None, (self._find(n.then.rpartition("/")[0]) for n in moved if n.then))
        return {folder.now for folder in folders if folder.now}

    def _new(self, record: Record) -> None:
        """What came in with a new folder is the run's own, though the observer took it for old."""
        self._missing.take(record.path)
        if node := self._find(record.path):
            self._cleared[record.path] = node
        self._clear(record.path)

    def _old(self, record: Record) -> None:
        present, image = self._find(record.path), files.status_of(record.other)
        is_unchanged = present and not self._is_copy and present.has_inode(record)
        if is_unchanged and present and present.now == record.path and not record.c:
            self.unused += [record.other] if image else []
        elif node := self._find(record.other):  # It may have been written there, or have come back.
            self._take(record.other)
            node.home = None if node.now == record.other else node.home
            self._put(record.path, node)
        elif record.state == DONE:
            self.lost[record.path], self._lost_inodes[record.path] = record.other, record.inode

    def _folder(self, record: Record) -> None:
        present = self._find(record.path)
        if record.state == DONE or not (present and present.is_folder):
            self._put(record.path, Node(""))

    def _moved(self, record: Record) -> None:
        cleared = self._cleared.pop(record.path, None)
        is_aside = stores.is_inside(record.other) and not (
            self._is_copy or self._find(record.other)
        )
        if is_aside and cleared and cleared.has_inode(record):
            self._put(record.path, cleared)  # A loss of power has undone its placeholder too.
        source, target = self._find(record.path), self._find(record.other)
        if self._is_copy:
            was_made = record.state == DONE or not source
        elif target and target.has_inode(record):
            was_made = not (source and source.has_inode(record))
        else:  # A loss of power can undo a rename, and yet keep the record that it was made.
            is_back = source and source.has_inode(record) and not (record.a and target)
            was_made = record.state == DONE and not is_back
        if was_made:
            self._missing.move(record.other, record.path)
        if was_made and target:
            self._take(record.other)
            self._put(record.path, target)
        elif was_made and not record.a and record.state == DONE:
            self._missing.add(record.path, [record.other])

    def _size(self, record: Record) -> None:
        if not (node := self._find(record.path)) or not node.is_file:
            self._missing.add(record.path, [record.path])
            return
        if record.other in self._blocks and not files.exists(record.other):
            self.lost[record.path] = record.other
        node.history.append((self._place, record))
        self._touched[node] = None

    def _link(self, record: Record) -> None:
        """What was done through a new name is undone through the old one."""
        node, source = self._find(record.path), record.other and self._find(record.other)
        if source:  # Otherwise it was that file's only name, so the run has made the file.
            self._missing.move(record.path, record.other)
            if self._lost_inodes.pop(record.path, None) == record.inode:
                del self.lost[record.path]  # The old name has that file.
        else:
            self._missing.take(record.path)
        if node and source and node.history:
            source.history += node.history
            node.history = []
            self._touched[source] = None

    def _rows(self, record: Record) -> None:
        if (node := self._find(record.path)) and node.is_file and not node.rows:
            node.rows = record

    def _meta(self, record: Record) -> None:
        if not (node := self._find(record.path)):
            return
        if stat.S_IFMT(record.a) == stat.S_IFMT(node.status.st_mode if node.status else record.a):
            node.history.append((self._place, record))
            self._touched[node] = None

    def _is_kept(self, record: Record) -> bool:
        """A kept file stays as it is under each name that it has had."""
        if not self._kept:
            return False
        if record.kind != Kind.MOVED:
            return files.is_within(record.path, self._kept)
        ends = record.path, record.other
        if is_kept := any(files.is_within(path, self._kept) for path in ends):
            added = set(ends)
        else:
            inside = (path for path in self._kept if path.startswith(record.other + "/"))
            added = {record.path + path[len(record.other) :] for path in inside}
        self._keep(added)
        return is_kept

    def _keep(self, paths: set[str]) -> None:
        self._kept |= paths
        self._above_kept.update(each for path in paths for each in files.upwards(path))

    def _find(self, path: str) -> Node | None:
        node: Node | None = self._root
        for name in path.split("/")[1:]:
            if (node := node and self._child(node, name)) is None:
                break
        return node

    def _child(self, folder: Node, name: str) -> Node | None:
        if name not in folder.children:
            path = f"{folder.now.rstrip('/')}/{name}"
            status = files.status_of(path) if folder.now and folder.is_folder else None
            folder.children[name] = status and Node(path, status, (folder, name))
        return folder.children[name]

    def _take(self, path: str) -> None:
        above, _, name = path.rpartition("/")
        if (folder := self._find(above)) and (node := self._child(folder, name)):
            folder.children[name], node.must_move = None, True
            self._touched[node] = None

    def _clear(self, path: str) -> None:
        """Make a leftover of what is at a path, but for the kept paths inside it."""
        if not (node := self._find(path)):
            return
        if path not in self._above_kept or not node.is_folder:
            return self._take(path)
        for name in {*node.children, *(files.names_in(node.now) if node.now else ())}:
            if f"{path}/{name}" not in self._kept:
                self._clear(f"{path}/{name}")

    def _put(self, path: str, node: Node) -> None:
        above, _, name = path.rpartition("/")
        if not (folder := self._find(above)) or not folder.is_folder:
            self._put(above, folder := Node("", is_needed=False))
        self._take(path)
        folder.children[name], node.must_move = node, True
        self._touched[node] = None

    def _sum_up(self) -> None:
        """Give each file's history to one of its names."""
        names: dict[object, list[Node]] = defaultdict(list)
        for node in self._touched:
            names[(node.status.st_dev, node.status.st_ino) if node.status else node].append(node)
        for nodes in names.values():
            node = max(nodes, key=lambda each: (bool(each.then), bool(each.history)))
            for _, record in sorted((each for one in nodes for each in one.history), reverse=True):
                node.time_ns = record.b
                if record.kind == Kind.SIZE:
                    node.size = record
                    node.blocks += self._blocks.get(record.other, [])
                else:
                    node.meta = record

    def _settle(self, folder: Node, path: str) -> bool:
        """Give each node its path. Return whether the folder holds any."""
        has_any = False
        for name, node in folder.children.items():
            if node and (self._settle(node, f"{path}/{name}") or node.is_needed):
                has_any = True
                node.must_move &= node.home != (folder, name)
                is_set_aside = node.must_move and stores.is_inside(path)
                node.then = "" if is_set_aside else f"{path}/{name}"
        return has_any


_STEPS = {
    Kind.NEW.value: Rewound._new,
    Kind.OLD.value: Rewound._old,
    Kind.FOLDER.value: Rewound._folder,
    Kind.MOVED.value: Rewound._moved,
    Kind.SIZE.value: Rewound._size,
    Kind.ROWS.value: Rewound._rows,
    Kind.LINK.value: Rewound._link,
    Kind.META.value: Rewound._meta,
}
