"""Tasks that seed a library's generator, from which the script would go on line by line.

Such calls run in parallel, and each tells where it left the generator. The script takes that on
before a line that may draw. If it has drawn too early after all, the job stops.
"""

import contextlib
import dataclasses
import io
import os
from collections.abc import Callable
from typing import Any

from tessel.ambient import generators
from tessel.ambient.installed import outside, packages, seedings, settings, streams
from tessel.script.ambient.installed import history
from tessel.script.ambient.installed.history import Seeded

_FIX = "To run them in parallel, seed it in the script before each draw there"


@dataclasses.dataclass
class _Stale:
    """The script's copy of a generator that calls may have seeded since."""

    reading: streams.Reading
    look: object
    site: int  #: Of the last such call.


stale: dict[Seeded, _Stale] = {}
#: By the step that they count from, the moves that the latest task has told of.
_told: dict[bytes, list[streams.Stretch] | None] = {}
_draws: dict[object, bool] = {}  # By the place of a library's call.
_last_use: tuple[object, list[object]] | None = None  # That place, and the generators before it.
#: By site, the generators that its calls seem to seed before they draw. Workers check that.
seed_first: dict[int, list[Seeded]] = {}
#: `leftovers` plugs these in. `catch_up` waits for the calls that leave anything, and takes it on.
before_call: Callable[[Any], None] | None = None
catch_up: Callable[[], None] = lambda: None  # noqa: E731
refuse: Callable[[str, int], None] = lambda problem, site: None  # noqa: E731


def after_call(package: str, site: int) -> None:
    for seeded in [*history.seeded.values()]:
        if seeded.package == package and seeded not in stale:
            stale[seeded] = _Stale(seeded.stream.read(), seeded.stream.look(), site)
        elif seeded.package == package:
            stale[seeded].site = site


def hear(step: bytes, moves: list[streams.Stretch] | None) -> None:
    _told[step] = moves


def before_use(package: str, place: object) -> None:
    """A line waits for the calls that seed, until it has been seen not to draw."""
    global _last_use
    learn()
    if _draws.get(place, True):
        if not packages.used_by([package]).isdisjoint(each.package for each in stale):
            catch_up()
        _last_use = place, _looks()


def learn() -> None:
    global _last_use
    if _last_use is not None:
        (place, looks), _last_use = _last_use, None
        _draws[place] = _draws.get(place, False) or looks != _looks()


def _looks() -> list[object]:
    return [each.stream.look() for each in history.seeded.values()]


def look() -> None:
    """See that the script has not drawn from a stale copy."""
    if any(each.look != seeded.stream.look() for seeded, each in [*stale.items()]):
        catch_up()


def take_on(others: list[Callable[[], object]]) -> None:
    """All calls have settled. Their other changes come last, as one may be a new generator."""
    lost = []
    while stale:
        seeded, copy = stale.popitem()
        if seeded.step not in _told:
            continue
        moves, subject = _told.pop(seeded.step), f"tasks seed a generator of {seeded.package}"
        with _unseen(), generators.put_back():
            has_drawn = seeded.stream.is_reset_by(seeded.again, copy.reading, seeded.first)
        if has_drawn:
            refuse(f"{subject}, and the script has drawn from it meanwhile. {_FIX}", copy.site)
        elif moves is None or not streams.move_on(seeded.stream.read(), moves):
            lost.append((seeded, copy.site))
    held = {seeded: seeded.stream.held() for seeded in history.seeded.values() if others}
    while others:
        others.pop(0)()
    for seeded, older in held.items():
        if [*map(id, older)] != [*map(id, seeded.stream.held())]:
            seeded.stream.seeded_again(older)
    for seeded, site in lost:  # That matters only if the script draws.
        _told[seeded.step] = None
        after_call(seeded.package, site)


def find_generator(seed: Callable[[int], Any]) -> None:
    """A task is about to seed it anyway. The number makes words that nothing else has."""
    known = {*history.seeded.values()}
    with contextlib.suppress(Exception), _unseen(), generators.put_back(), seedings.unheard():
        seed(20_240_229)
        for seeded in {*history.seeded.values()} - known:
            seeded.is_probe = True
            seeded.again.func(int.from_bytes(os.urandom(4)) // 2)  # In case the task does not.


@contextlib.contextmanager
def _unseen() -> Any:
    settings.look()
    try:
        with contextlib.redirect_stdout(io.StringIO()), outside.forbidden():
            yield
    finally:
        settings.excuse()
