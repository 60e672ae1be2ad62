"""Storing a tree as a recipe, if much of it is stored already. See `tessel.store.recipes`.

So is a large new folder, in several bases, so that a reader of one file need not fetch them all.
"""

from array import array
from collections import Counter
from collections.abc import Iterator
from itertools import chain, groupby

from tessel.protocol.work import Portions, portion_key
from tessel.store.parts import checksum, checksum_all
from tessel.store.recipes import BLOCK_BYTES, Block, Recipe
from tessel.trees import tree
from tessel.trees.tree import Buffer
from tessel.worker.files.catalog import Catalog, Stock, starts
from tessel.worker.storage import Outputs

_LEAST_SHARE = 0.25  # Of a version. Stored whole, it is cheaper to read.
_LEAST_USE = 0.5  # Of a base. So what a version keeps alive is at most twice its size.
_MOST_BASES = 64  # Small ones. Past this, the smaller half are stored again as one.
_PORTIONED_FROM_BYTES, _LEAST_PORTION_BYTES, _MOST_PORTIONS = 32 * 2**20, 2**20, 64

_Cut = tuple[str, int, int, int]  # A block's item, start, size and checksum.
_Places = dict[int, tuple[tuple[int, int], int]]  # As in a `Stock`.


def store(version: int, path: str, catalog: Catalog, outputs: Outputs, wanted: int | None) -> bool:
    """Return False if the tree, which has just been walked, should be stored whole instead.

    A folder's recipe has a checksum of its own kind, since nothing reads all of its bytes. So a
    version that is made again takes whichever form has the checksum that is `wanted`.
    """
    items, places = catalog.census.items, catalog.stock.places if catalog.stock else {}
    is_large = catalog.size >= _PORTIONED_FROM_BYTES and len(items) > 2
    is_worth_trying = items and (places or wanted or is_large)
    if not (outputs.takes_recipes and is_worth_trying) or catalog.census.linked:
        return False
    catalog.hash_all(path)
    cuts = [
        (name, start, min(BLOCK_BYTES, item[2] - start), known)
        for name, item in items.items()
        for start, known in zip(starts(item[2]), catalog.checksums[name], strict=True)
    ]
    bases = _choose_bases(cuts, places)
    places = {known: place for known, place in places.items() if place[0] in bases}
    size = sum(cut[2] for cut in cuts)
    shared = sum(cut[2] for cut in cuts if cut[3] in places)
    is_shared = shared >= max(BLOCK_BYTES, _LEAST_SHARE * size)
    portions = _divide(items) if is_large and not is_shared else []
    if not (wanted or is_shared or portions):
        return False
    end = tree.ending([item[:3] for item in items.values()], stamps=catalog.stamps)
    if len(items) == 1:
        identity = checksum_all([catalog.content(path, ""), end])
    else:
        identity = checksum(array("Q", [cut[3] for cut in cuts]).tobytes() + end)
    if not cuts or (wanted and (wanted != identity or (len(items) == 1 and not shared))):
        return False

    def place(cuts: list[_Cut], places: _Places) -> list[Block]:
        """Store those of the cuts that are in none of the places, as one more base."""
        if new := {cut[3]: cut for cut in cuts if cut[3] not in places}:
            part, offset = outputs.add_blocks(version, _read(path, catalog, list(new.values()))), 0
            bases.setdefault(base := (part.checksum, part.size), len(bases))
            for _, _, length, known in new.values():
                places[known], offset = (base, offset), offset + length
        return [Block(known, n, bases[places[known][0]], places[known][1]) for *_, n, known in cuts]

    firsts: Portions = []
    if portions:
        bases.clear()
        by_name = {name: list(own) for name, own in groupby(cuts, lambda cut: cut[0])}
        placed: dict[_Cut, Block] = {}
        for names in portions:
            own = [cut for name in names for cut in by_name[name]]
            placed.update(zip(own, place(own, {}), strict=True))
            firsts.append((portion_key(names[0]), placed[own[0]].base))
    blocks = [placed[cut] for cut in cuts] if portions else place(cuts, places)
    recipe = Recipe(list(bases), blocks, end)
    outputs.add_recipe(version, recipe, size + len(end), identity, firsts)
    catalog.stock, catalog.key = Stock(recipe), ((version, identity), "")
    return True


def _divide(items: dict[str, tree.Item]) -> list[list[str]]:
    """Return the names of the items that have bytes, in portions, if those would be several."""
    names = sorted((name for name, item in items.items() if item[2]), key=portion_key)
    least = max(_LEAST_PORTION_BYTES, sum(items[name][2] for name in names) // _MOST_PORTIONS)
    portions, size = list[list[str]](), least
    for name in names:
        if size >= least or items[name][2] >= least:
            portions.append([])
            size = 0
        portions[-1].append(name)
        size += items[name][2]
    return portions if len(portions) > 1 else []


def _choose_bases(cuts: list[_Cut], places: _Places) -> dict[tuple[int, int], int]:
    """Return their positions."""
    used: Counter[tuple[int, int]] = Counter()
    for known, size in {cut[3]: cut[2] for cut in cuts if cut[3] in places}.items():
        used[places[known][0]] += size
    bases = [base for base, size in used.most_common() if size >= _LEAST_USE * base[1]]
    least = max(_LEAST_PORTION_BYTES, sum(used.values()) // (2 * _MOST_PORTIONS))
    large = sum(used[base] >= least for base in bases)
    if len(bases) - large >= _MOST_BASES:
        del bases[large + _MOST_BASES // 2 :]
    return {base: position for position, base in enumerate(bases)}


def _read(path: str, catalog: Catalog, cuts: list[_Cut]) -> Iterator[Buffer]:
    def of_item(name: str, own: Iterator[_Cut]) -> Iterator[Buffer]:
        content = catalog.content(path, name)
        return (content[start : start + size] for _, start, size, _ in own)

    return chain.from_iterable(of_item(*group) for group in groupby(cuts, lambda cut: cut[0]))
