"""Putting a unit's many modest outputs into a few extents.

Each extent costs the master a row, the ledger an entry and its reader a request, which for a result
of a few kilobytes is far more than the bytes do. But an extent lives for as long as any version in
it. So only those that are likely to die together share one. See `journal/no-tail.md`.
"""

from collections import Counter, defaultdict

from tessel.protocol.work import SMALL_BYTES, Finished, Part, Stored
from tessel.store.layout import ALIGNMENT, SHARED_BYTES, SHARED_EXTENT_BYTES
from tessel.store.parts import checksum

_FEWEST = 8


def share_extents(finished: Finished) -> None:
    """Change an outcome in place. Its reports and recipes keep their own extents."""
    outcome, parts = finished.outcome, finished.parts
    if len(parts) <= _FEWEST or outcome.bases:
        return
    reports = set(outcome.reports)
    modest = [
        entry
        for entry in outcome.stored
        if SMALL_BYTES < entry[3] == parts[entry[1]].size <= SHARED_BYTES
        if entry[1] and not parts[entry[1]].path and entry[0] not in reports
    ]
    if len(modest) < _FEWEST:
        return
    # Outputs of one size are mostly the same output of one function.
    counts, groups = Counter(entry[3] for entry in modest), defaultdict[int, list[Stored]](list)
    for entry in modest:
        groups[entry[3] if counts[entry[3]] >= _FEWEST else 0].append(entry)
    taken = {entry[1] for entry in modest}
    kept = {old: new for new, old in enumerate(at for at in range(len(parts)) if at not in taken)}
    new_parts = [parts[old] for old in kept]
    stored = [
        (entry[0], kept[entry[1]], *entry[2:]) for entry in outcome.stored if entry[1] in kept
    ]
    for group in groups.values():
        data = bytearray()
        for version, index, _, size, digest in group:
            if len(data) + size > SHARED_EXTENT_BYTES:
                new_parts.append(_part_of(data))
                data.clear()
            stored.append((version, len(new_parts), len(data), size, digest))
            data += parts[index].data + bytes(-size % ALIGNMENT)
        new_parts.append(_part_of(data))
    outcome.stored, finished.parts = sorted(stored), new_parts


def _part_of(data: bytearray) -> Part:
    return Part(len(data), checksum(data), bytes(data))
