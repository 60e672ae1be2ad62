"""Older files at the paths that a call only writes. See `intercept/stand_ins.c`."""

from collections.abc import Container, Iterable, Iterator, Mapping
from stat import S_IFREG, S_ISREG

from tessel.protocol.work import HUGE_OR_PENDING
from tessel.trees.sights import MISSING, UNSTEADY, Shape, Sight, in_tree
from tessel.trees.tree import Tree
from tessel.values.uses import Old, Read, name_of
from tessel.worker.files.table import CLEARED, OCCUPIED, REOPENED, STOOD_IN, WANTED, Entry
from tessel.worker.files.view import View

_MAX_KEPT_BYTES = 64 * 2**20  # Of an old file, in the ticket of a task that may be made again.
_ANY_SIZE = 2**62

OldFiles = dict[str, tuple[Tree | None, int | None]]  #: Any content, and any time, by path.


def lay(view: View, occupied: Iterable[str], given: OldFiles, *, is_remade: bool) -> list[Read]:
    """Return what the call's uses are to say of the old files that it is given.

    A call that is made again had a real file if it needed one, so it can do without stand-ins.
    """
    reads = []
    for path in occupied:
        if path in given:
            content, time_ns = given[path]
            reads.append(read := Read(name_of(path), MISSING, was_given=True, old=Old.NEEDED))
            if content and content.items:
                content.extract(view.root + path, time_ns=time_ns)
                view.canary.saw(time_ns, view.root + path)
                read.sight = in_tree(content)
                if content.items[0][1] & S_IFREG and read.sight.size <= _MAX_KEPT_BYTES:
                    read.content = content.alone("")
        elif not is_remade:
            view.table.mark(path, OCCUPIED)
    return reads


def inherited(
    sizes: Mapping[str, int | None], left: Mapping[str, tuple[int, int]], settled: Container[str]
) -> Iterator[Read]:
    """Yield a read of the permissions of each pending file that a call has written over.

    Those that it has replaced, or was given, are `settled`.
    """
    for path, size in sizes.items():
        mode, _ = left.get(path, (0, 0))
        if size in (None, HUGE_OR_PENDING) and S_ISREG(mode) and path not in settled:
            yield Read(name_of(path), UNSTEADY, mode=mode, old=Old.PERMISSIONS)


def unsure(paths: set[str]) -> list[Read]:
    """Return a read with no mode, which is stale, for each replaced file with unusual permissions.

    A new file has the usual ones, unless the task copied them, as `sed -i` does.
    """
    return [Read(name_of(path), UNSTEADY, old=Old.PERMISSIONS) for path in sorted(paths)]


def misled(
    entries: dict[str, Entry],
    sizes: Mapping[str, int | None],
    rewritten: Container[str],
    *,
    has_wants: bool,
    failed: bool,
) -> Iterator[Read]:
    """Yield a read that is sure to be stale for each stand-in that would not do.

    One for an earlier task's output, at a `rewritten` path, is stale if that task left none.
    `sizes` are those of the older files, where they are known.
    """
    for path, (flags, found) in entries.items():
        if not flags & OCCUPIED:
            continue
        is_overlaid = flags & REOPENED and (found or not flags & CLEARED)
        covered, size = found.size if found else 0, sizes.get(path)
        # A bait would have told it that an empty file is not.
        has_met_bait = flags & REOPENED and flags & STOOD_IN and (covered or not is_overlaid)
        is_unlike = (is_overlaid and (size or 0) > covered) or (has_met_bait and size == 0)
        if (flags & STOOD_IN and not flags & CLEARED) or is_unlike:
            yield Read(name_of(path), UNSTEADY, old=Old.NEEDED)
        elif (has_wants and flags & WANTED) or (failed and flags & REOPENED):
            yield Read(name_of(path), UNSTEADY, old=Old.REPLACED)
        elif is_overlaid and size is None:
            yield Read(name_of(path), Sight(Shape.UNSTEADY, covered), old=Old.COVERED)
        elif has_met_bait and path in rewritten:
            yield Read(name_of(path), Sight(Shape.UNSTEADY, _ANY_SIZE), old=Old.COVERED)
        elif flags & STOOD_IN and path in rewritten:
            yield Read(name_of(path), UNSTEADY, old=Old.ASSUMED)
