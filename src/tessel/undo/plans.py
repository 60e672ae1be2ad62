"""The plan of an undo. Each step names its path both ways, so that it can be reversed.

`now` is a path while the run stands, and `then` is the same file's path once the run is undone.
"""

import errno
import itertools
import os
from collections.abc import Collection, Mapping
from dataclasses import asdict, dataclass, field
from typing import NamedTuple

from tessel.undo import files, rows, stores
from tessel.undo.jobs import LoggedRun
from tessel.undo.metadata import Metadata, is_closed
from tessel.undo.rewinding import Block, Node, Rewound
from tessel.undo.rows import Span


class Move(NamedTuple):
    """A file or folder goes from `now` into the store, and from there to `then`."""

    now: str  #: A before-image has none, and nor has a folder that is made again.
    slot: str
    then: str  #: A leftover has none.
    is_made: bool = False


class Rewrite(NamedTuple):
    """A file gets its old bytes back, in place."""

    now: str
    then: str
    later: str  #: Gets those that it loses, at the same offsets.
    lost: list[Span]
    size: int  #: As it is now.
    time_ns: int
    blocks: list[Block]
    cut: int  #: Where it ends then, but for the next.
    theirs: list[Span]  #: Strangers' rows, which follow.
    old_time_ns: int | None

    @property
    def old_size(self) -> int:
        return self.cut + sum(stop - start for start, stop in self.theirs)


class Restyle(NamedTuple):
    """A file gets its old metadata back, or has to be opened up for the other steps."""

    now: str
    then: str
    later: Metadata | None
    old: Metadata


@dataclass
class Plan:
    directory: str
    folder: str
    moves: list[Move] = field(default_factory=list)
    rewrites: list[Rewrite] = field(default_factory=list)
    restyles: list[Restyle] = field(default_factory=list)
    foreign: list[str] = field(default_factory=list)  #: What the user said to undo, though theirs.
    kept: list[str] = field(default_factory=list)  #: What the user said to leave as it is.
    removed: list[str] = field(default_factory=list)  #: What the run left, and the user took away.
    #: Where the strangers' rows begin that are to follow the next run's, in files that are foreign.
    late_rows: dict[str, int] = field(default_factory=dict)

    def leftovers(self) -> list[Move]:
        ending = (move for move in self.moves if move.now and not move.then)
        return [move for move in ending if not stores.is_inside(move.now)]


def make(
    run: LoggedRun,
    model: Rewound,
    own_rows: Mapping[str, list[Span]],
    name: str,
    foreign: Collection[str] = (),
) -> Plan:
    """Plan to bring the disk to a model. Its slots will be in the store's folder `name`."""
    plan, numbers = Plan(run.index.directory, run.index.folder), itertools.count()
    plan.foreign = sorted(foreign)

    def slot_near(path: str) -> str:
        return f"{run.store_near(path)}/{name}/{next(numbers)}"

    places: dict[str, str] = {}  # Where each node that moves will be.
    for node in model.nodes:
        own = own_rows.get(node.now)
        if not node.then and own is not None and _is_shared(node, own, model):
            node.then, node.must_move = node.now, False  # It was new, but not all of it is ours.
        if node.must_move:
            is_image = bool(node.now) and node.home is None
            slot = node.now if is_image else slot_near(node.now or node.then)
            plan.moves.append(Move("" if is_image else node.now, slot, node.then, not node.now))
            places[node.now] = node.then or slot
        if node.then and (own or (own is None and node.size)):
            plan.rewrites.append(_rewrite(node, own, slot_near(node.now), node.now in foreign))
    _restyle(plan, model, places)
    return plan


def _is_shared(node: Node, own: list[Span], model: Rewound) -> bool:
    assert node.status
    has_theirs = bool(rows.gaps(own, 0, node.status.st_size))
    return has_theirs and not node.size and model.is_free(node.now)


def _rewrite(node: Node, own: list[Span] | None, later: str, is_foreign: bool) -> Rewrite:
    assert node.status
    size, time_ns = node.status.st_size, node.status.st_mtime_ns
    if own:
        cut, theirs = own[0][0], rows.gaps(own, own[0][0], size)
    else:
        assert node.size
        cut, theirs = node.size.a if node.blocks else min(node.size.a, size), []
    safe = [] if is_foreign else rows.gaps((block[1:] for block in node.blocks), 0, min(cut, size))
    is_original = node.size is not None and cut == node.size.a and not theirs
    old_time_ns = node.time_ns if is_original else None
    lost = rows.gaps(safe, 0, size)
    return Rewrite(
        node.now, node.then, later, lost, size, time_ns, node.blocks, cut, theirs, old_time_ns
    )


def _restyle(plan: Plan, model: Rewound, places: dict[str, str]) -> None:
    def after(path: str) -> str:
        moved = next((each for each in files.upwards(path) if each in places), None)
        return places[moved] + path[len(moved) :] if moved else path

    with_theirs = {each.now for each in plan.rewrites if each.old_time_ns is None}
    for node in model.nodes:
        if node.meta and node.then:
            old = Metadata.from_record(node.meta, None if node.now in with_theirs else node.time_ns)
            later = Metadata.of(node.now) if node.now else None
            plan.restyles.append(Restyle(node.now, node.then, later, old))
    needed = {each.now for each in plan.rewrites} | model.folders_changed()
    needed |= {move.now for move in plan.moves if move.now and files.is_folder(move.now)}
    for path in sorted(needed - {each.now for each in plan.restyles}):
        if is_closed(path):
            same = Metadata.of(path)._replace(time_ns=None)
            plan.restyles.append(Restyle(path, after(path), same, same))


def save(run: LoggedRun, plan: Plan) -> None:
    files.store(f"{run.folder}/plan", asdict(plan))


def load(run: LoggedRun) -> Plan:
    if (fields := files.load(f"{run.folder}/plan")) is None:
        raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), f"{run.folder}/plan")
    plan = Plan(run.index.directory, run.index.folder)

    def now(path: str) -> str:
        return run.index.relocate(path, fields["directory"], fields["folder"])

    plan.moves = [Move(now(a), now(b), now(c), is_made) for a, b, c, is_made in fields["moves"]]
    for each in map(Rewrite._make, fields["rewrites"]):
        blocks = [(now(image), start, stop) for image, start, stop in each.blocks]
        paths = each._replace(now=now(each.now), then=now(each.then), later=now(each.later))
        lost, theirs = ([(a, b) for a, b in spans] for spans in (each.lost, each.theirs))
        plan.rewrites.append(paths._replace(blocks=blocks, lost=lost, theirs=theirs))
    for one, other, later, old in fields["restyles"]:
        plan.restyles.append(
            Restyle(now(one), now(other), later and Metadata(*later), Metadata(*old))
        )
    plan.foreign, plan.kept = (list(map(now, fields[name])) for name in ("foreign", "kept"))
    plan.removed = list(map(now, fields.get("removed", ())))
    plan.late_rows = {now(path): start for path, start in fields["late_rows"].items()}
    return plan
