"""Pieces of memory (see `values.residue`), and how the changes of two calls to one combine."""

from collections.abc import Iterator

import numpy as np

from tessel.values.residue import Piece, Pieces

_CHANGED = np.uint64(2**32)


def pack(cells: np.ndarray, changed: np.ndarray, links: dict[int, tuple[str, int]]) -> Piece:
    """A *cell* is four bytes."""
    return Piece(cells[changed].tobytes(), np.packbits(changed).tobytes().rstrip(b"\0"), links)


def unpack(piece: Piece) -> tuple[np.ndarray, np.ndarray]:
    """Return the positions of the changed cells, and their values."""
    bits = np.unpackbits(np.frombuffer(piece.mask, np.uint8))
    return np.flatnonzero(bits), np.frombuffer(piece.data, np.uint32)


def overlaid(
    before: Pieces, start: Pieces, end: Pieces, width: int
) -> Iterator[tuple[tuple[str, int], Piece | None]]:
    """Yield the pieces that `before` gets by the changes from `start` to `end`.

    Those count in words of `width` cells.
    """
    for key in start | end:
        old, first, last = pieces = before.get(key), start.get(key), end.get(key)
        if first == last:
            continue
        is_covered = first is None and old and last and old.mask == last.mask
        if first != old and not is_covered and _are_memory(pieces):
            olds, firsts, lasts = _spread(pieces)
            is_new = (firsts != lasts).reshape(-1, width).any(axis=1).repeat(width)
            cells = np.where(is_new, lasts, olds)
            last = _gather(cells, (old.links if old else {}) | (last.links if last else {}))
        yield key, last


def is_mixture(found: Pieces, before: Pieces, start: Pieces, end: Pieces) -> bool:
    """Say whether each cell is as at the `end`, or as `before` where it is as at the `start`."""
    for key in found | before | start | end:
        own, old, first, last = pieces = tuple(p.get(key) for p in (found, before, start, end))
        if own == last or (first == last and own == old):
            continue
        if not _are_memory(pieces):
            return False
        owns, olds, firsts, lasts = _spread(pieces)
        if not ((owns == lasts) | ((firsts == lasts) & (owns == olds))).all():
            return False
    return True


def overlapping(before: Pieces, start: Pieces, end: Pieces) -> set[str]:
    """Return the parts where the changes from `start` to the other two have cells in common."""
    found = set()
    for key in before.keys() & end.keys():
        if key[1] >= 0 and start.get(key) not in (before[key], end[key]):
            old, last = (int.from_bytes(each[key].mask, "little") for each in (before, end))
            found |= {key[0]} if old & last or not (old and last) else set()
    return found


def _are_memory(pieces: tuple[Piece | None, ...]) -> bool:
    return all(piece.mask for piece in pieces if piece)


def _spread(pieces: tuple[Piece | None, ...]) -> Iterator[np.ndarray]:
    """Yield arrays of one length. A cell that has not changed is 0, and no other is."""
    length = 8 * max(len(piece.mask) for piece in pieces if piece)
    for piece in pieces:
        cells = np.zeros(length, np.uint64)
        if piece:
            positions, values = unpack(piece)
            cells[positions] = values + _CHANGED
        yield cells


def _gather(cells: np.ndarray, links: dict[int, tuple[str, int]]) -> Piece | None:
    if not cells.any():
        return None
    data = (values := cells.astype(np.uint32)).tobytes()
    kept = {word: links[word] for word in sorted(links) if np.uint64(word).tobytes() in data}
    return pack(values, cells != 0, kept)
