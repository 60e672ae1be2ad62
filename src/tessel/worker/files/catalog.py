"""What a worker knows of a private tree, so that a call costs what it changes there."""

from stat import S_IRUSR, S_ISDIR, S_ISLNK, S_ISREG

from tessel.store.parts import checksum
from tessel.store.recipes import BLOCK_BYTES, Recipe
from tessel.trees import tree
from tessel.trees.census import Census, Changes, differs
from tessel.trees.tree import Buffer, Packed
from tessel.worker.files.dating import Dated
from tessel.worker.files.stamps import Stamper

_WATCHED_FROM_ITEMS, _WATCHED_FROM_BYTES = 32, 2**20


class Stock:
    """Where the blocks of a stored version are."""

    def __init__(self, recipe: Recipe | None = None) -> None:
        bases, blocks = (recipe.bases, recipe.blocks) if recipe else ((), ())
        #: By a block's checksum: that of its extent and its size, and the offset in that.
        self.places = {block.checksum: (bases[block.base], block.offset) for block in blocks}


class Catalog:
    """It goes with its tree, from call to call."""

    def __init__(self, skip: set[str] | tuple[()] = ()) -> None:
        self.census = Census(skip)
        self.checksums: dict[str, list[int]] = {}  #: Of the blocks of items, where known.
        self.stamper: Stamper | None = None  #: Once it has been an output.
        self.stock: Stock | None = None
        #: The checksum and size of an extent that has it whole, and is not in `stock` yet.
        self.whole: tuple[int, int] | None = None
        self.key: object = None  #: Of the stored version that it equals, if it is worth caching.
        self.listed: str | None = None  #: The path under which the script knows all its names.
        self.given: tree.Stamps = {}  #: Those that it came with,
        self.usual = tree.FRESH  #: and that of all its other items.
        self.dated: Dated | None = None
        self.has_folder = False  #: Whether the path's folder is sure to be there.
        self.young: set[str] = set()  #: Items that have got other times since it was `dated`.

    @property
    def size(self) -> int:
        return self.census.size

    @property
    def stamps(self) -> tree.Stamps:
        if self.has_folder and not self.census.items:
            return tree.ONLY_FOLDER
        return self.stamper.stamps() if self.stamper else {}

    def stamp_of(self, name: str) -> tree.Stamp:
        return self.stamper.of(name) if self.stamper else self.given.get(name, self.usual)

    def pack(self, path: str, *, appended: bool = False) -> Packed:
        return Packed(path, appended=appended).stamp(self.stamps)

    def copy(self) -> "Catalog":
        """Return the catalog of a copy of the tree."""
        other = Catalog()
        other.stamper = self.stamper
        return other

    def open(self, path: str, *, may_last: bool) -> None:
        """Get the tree ready for a call. If it `may_last` beyond that, it is worth a watch."""
        census = self.census
        changes = census.update(path)
        for name in changes.keys() - self.young if self.checksums else ():
            self.checksums.pop(name, None)
        count = len(census.items)
        if may_last and count > 1 and not census.is_watched:  # noqa: SIM102
            if count >= _WATCHED_FROM_ITEMS or self.size >= _WATCHED_FROM_BYTES:
                census.watch(path)

    def review(self, path: str, *, thoroughly: bool) -> Changes:
        """Find what a call has written. Raises what packing the tree would."""
        was_watched = self.census.is_watched
        changes = self.census.update(path, thoroughly=thoroughly)
        if not was_watched:
            self.checksums.clear()
        for name in changes:
            self.checksums.pop(name, None)
            mode = self.census.items[name][1] if name in self.census.items else 0
            if mode and not (S_ISDIR(mode) or S_ISLNK(mode) or (S_ISREG(mode) and mode & S_IRUSR)):
                Packed(path + name)
        self.note_young(changes)
        self.key = None
        return changes

    def has_same_bytes(self, path: str, changes: Changes) -> bool:
        """Whether items that were all hashed have changed in nothing but their status."""
        items = self.census.items
        return all(
            old and name in items and old[1:3] == items[name][1:3] for name, old in changes.items()
        ) and all(self.hash(path, name) == self.checksums[name] for name in changes)

    def is_intact(self, path: str) -> bool:
        """Whether a tree that no call has had is as it was."""
        changes = self.census.update(path)
        return not any(differs(old, self.census.items.get(name)) for name, old in changes.items())

    def note_young(self, changes: Changes) -> None:
        self.young.update(filter(self.census.items.__contains__, changes))

    def content(self, path: str, name: str) -> Buffer:
        return b"" if S_ISDIR(self.census.items[name][1]) else memoryview(Packed(path + name)[0])

    def hash(self, path: str, name: str) -> list[int]:
        content = self.content(path, name)
        return [checksum(content[at : at + BLOCK_BYTES]) for at in starts(len(content))]

    def hash_all(self, path: str) -> None:
        for name in self.census.items.keys() - self.checksums.keys():
            self.checksums[name] = self.hash(path, name)

    def learn(self, recipe: Recipe) -> None:
        """The tree has just been walked, and is what the recipe makes."""
        self.stock, self.whole, at = Stock(recipe), None, 0
        for name, _, size in tree.Tree(recipe.end).items:
            blocks = recipe.blocks[at : (at := at + len(starts(size)))]
            self.checksums[name] = [block.checksum for block in blocks]

    def take_stock(self, path: str) -> None:
        """Call before a tree that is stored whole may change."""
        if self.whole:
            if self.census.is_watched:  # Its items must be in the order of a walk.
                self.census.update(path, thoroughly=True)
            self.hash_all(path)
            self.stock, offset = Stock(), 0
            for name, item in self.census.items.items():
                for start, known in zip(starts(item[2]), self.checksums[name], strict=True):
                    self.stock.places[known] = self.whole, offset + start
                offset += item[2]
            self.whole = None


def starts(size: int) -> range:
    """Return those of an item's blocks."""
    return range(0, size, BLOCK_BYTES)
