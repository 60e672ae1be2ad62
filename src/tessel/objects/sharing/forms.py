"""Giving the script's objects the forms in which reading tasks leave them; see `values.forms`.

That is put off until an object is next used, by the script or by a call. If the reading call has
not ended by then, it is presumed to do as its task last did. Only a task's first such call is
waited for. A wrong guess is `Unfit`, unless only calls have missed a change, and each makes it too.
"""

import os
import threading
import weakref
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import Any

from tessel.client.link import Link
from tessel.usercode.gating import sources
from tessel.usercode.sites import Site, Sites
from tessel.values import _audit, compare, forms, gaps, hooks
from tessel.values.errors import Unfit
from tessel.values.modules import is_user_class


class _Chain:
    """Calls that have got one object in a row, with no use by the script between them."""

    def __init__(self) -> None:
        self.form = forms.FIRST  #: The highest that any has told.
        self.given = forms.LAST  #: The one that the object had at its next use, if that has come.
        self.tasks: set[object] = set()


class _Reading:
    """One call's use of one object, which it does not keep alive."""

    def __init__(self, value: Any, ticket: int, site: Site, place: int, mark: object) -> None:
        self.ticket, self.site, self.cls, self.mark = ticket, site, type(value), mark
        self.task = getattr(site.function, "__code__", site)
        #: None if the task has had this object before, and is presumed to have left it alone.
        self.role: object = self.task, self.cls, place
        self.before = forms.of(value)
        self.after: int | None = None  #: As the call has told, or as has been presumed.
        self.chain = _Chain()

    def is_of(self, value: Any) -> bool:
        """If its object takes no weak reference, any other may have got that address since."""
        if type(self.mark) is not list:
            return True
        return type(value) is self.cls and all(
            mark == id(part) if type(mark) is int else mark() is part is not None
            for mark, part in zip(self.mark, _parts_of(value), strict=True)
        )


class Forms:
    def __init__(self, link: Link, refuse: Callable[[Unfit, int], None]) -> None:
        self._link, self._refuse, self._lock = link, refuse, threading.RLock()
        self._latest: dict[int, _Reading] = {}  # By the object's id, until it is next used.
        self._untold: dict[int, dict[int, _Reading]] = {}  # By ticket, and the object's number.
        self._habits: dict[object, int] = {None: forms.FIRST}  # By role, its last new form.
        self._changed: list[weakref.ref[Any]] = []  # Since the last sync.
        self._resent: dict[int, _Chain] = {}  # By id, for the call that is being made.
        self._process = os.getpid()
        hooks.catch_up_forms = self._catch_up

    def note_call(self, ticket: int, site: Site, objects: Sequence[Any], written: int) -> None:
        for place, number in enumerate(forms.unsettled(objects, written)):
            value = objects[number]
            reading = _Reading(value, ticket, site, place, self._mark_of(value))
            reading.chain = self._resent.get(id(value), reading.chain)
            reading.role = None if reading.task in reading.chain.tasks else reading.role
            reading.chain.tasks.add(reading.task)
            self._latest[id(value)] = self._untold.setdefault(ticket, {})[number] = reading
            for name in forms.family(reading.cls).attributes:
                _Watch.install(reading.cls, name)
        self._resent.clear()

    def hear(self, ticket: int, left: dict[int, int]) -> None:
        """Take the forms in which a call has left its objects, by number."""
        for number, each in self._untold.pop(ticket, {}).items():
            form = left.get(number, each.before)
            with self._lock:
                presumed, each.after = each.after, form
                self._habits[each.role] = form if each.role and form > each.before else forms.FIRST
                if form > each.before and type(each.mark) is weakref.ref:
                    self._changed.append(each.mark)
                missed = each.chain.form if forms.family(each.cls).is_strict else forms.FIRST
                is_wrong = not max(missed, presumed or forms.FIRST) <= form <= each.chain.given
                each.chain.form = max(each.chain.form, form)
            if is_wrong:
                problem = (
                    f"only some calls of {each.site.name} rearrange a {each.cls.__name__} that"
                    f" they read. {forms.family(each.cls).cure} before the call"
                )
                self._refuse(Unfit(problem, [each.site.number]), each.site.number)

    def after_sync(self) -> None:
        """The script may have an object's arrays by themselves, where no watch sees their use."""
        while self._changed:
            self._catch_up([self._changed.pop()()])

    def _catch_up(self, used: Sequence[Any], read: Sequence[Any] = ()) -> bool:
        if not self._latest or _audit.depth_of(None) or compare.is_under_way.get():
            return False
        changes = [
            self._give_form(each, is_read=objects is read)
            for objects in (used, read)
            for each in objects
            if id(each) in self._latest
        ]
        return any(changes)

    def _give_form(self, value: Any, *, is_read: bool) -> bool:
        reading = self._latest.pop(id(value), None)
        if reading is None or not reading.is_of(value):
            return False
        can_wait = os.getpid() == self._process and self._link.settled <= reading.ticket
        if can_wait and reading.role not in self._habits and _is_likely(reading.cls):
            self._link.wait(reading.ticket)
        with self._lock:
            if reading.after is None and self._link.settled <= reading.ticket:
                reading.after = max(reading.before, self._habits.get(reading.role, forms.FIRST))
            form = max(reading.before, reading.after or forms.FIRST, reading.chain.form)
            if is_read and form == reading.before:
                self._resent[id(value)] = reading.chain
            else:
                reading.chain.given = form
        if form > reading.before:
            forms.family(reading.cls).give(value, form)
        return form > reading.before

    def _mark_of(self, value: Any) -> object:
        """Return what tells an object from a later one at its address."""
        if type(value).__weakrefoffset__:
            key = id(value)
            return weakref.ref(value, lambda _: self._latest.pop(key, None))
        return [weakref.ref(e) if type(e).__weakrefoffset__ else id(e) for e in _parts_of(value)]


class FormsOfInputs:
    """The same for objects in versions. A sync gives their forms."""

    def __init__(self, link: Link, sites: Sites, refuse: Callable[[Unfit, int], None]) -> None:
        self._link, self._sites, self._refuse = link, sites, refuse
        self.inputs = OrderedDict[int, list[int]]()  #: By ticket. Each call adds its own.
        self._risen: dict[int, tuple[dict[int, int], Site]] = {}  # By version, and then number.

    def forget_before(self, first_unheard: int) -> None:
        while self.inputs and next(iter(self.inputs)) < first_unheard:
            self.inputs.popitem(last=False)

    def hear(self, ticket: int, site: Site, position: int, risen: dict[int, int]) -> None:
        if (inputs := self.inputs.get(ticket)) is None:
            return
        earlier, sorter = self._risen.get(version := inputs[position], ({}, site))
        # A call that gets it inside another object may well not use it.
        if risen.get(0, forms.FIRST) < earlier.get(0, forms.FIRST):
            problem = (
                f"{sorter.name} rearranges a matrix or a table that {site.name} then reads. Call"
                " sum_duplicates() or rechunk() on it in the task that makes it"
            )
            # If it is made in the script, `Forms` follows it, and its readers stay parallel.
            makers = [each for each in self._sites.by_number if each.first_ticket == version - 1]
            blamed = makers[-1] if makers and not makers[-1].is_lifted else sorter
            unfit = Unfit(problem, [blamed.number])
            unfit.is_of_a_value = True
            self._refuse(unfit, site.number)
        elif risen:
            self._risen[version] = earlier | risen, sorter

    def after_decoding(self, version: int, objects: Sequence[Any]) -> None:
        if not (unsettled := forms.strictly_unsettled(objects)):
            return
        if readers := [each for each, inputs in [*self.inputs.items()] if version in inputs]:
            self._link.wait(readers[-1])
        for number, form in self._risen[version][0].items() if version in self._risen else ():
            if form > unsettled.get(number, forms.LAST):
                forms.family(type(objects[number])).give(objects[number], form)


def _parts_of(value: Any) -> list[Any]:
    return [getattr(value, name, None) for name in forms.family(type(value)).attributes]


def _is_likely(cls: type) -> bool:
    return any(forms.family(cls).hint in text for text in ["", *sources.texts.values()])


class _Watch(gaps.Watch):
    is_tessels = True  # And so no change that the script has made to a library.

    @classmethod
    def install(cls, owner: type, name: str) -> None:
        owner = next(c for c in owner.__mro__ if forms.family_of[c] and not is_user_class(c))
        if type(vars(owner).get(name)) is not cls:
            type.__setattr__(owner, name, cls(owner, name))

    def __get__(self, instance: Any, owner: type) -> Any:
        hooks.catch_up_forms([instance])
        return self._read(instance, owner)

    def __set__(self, instance: Any, value: Any) -> None:
        hooks.catch_up_forms([instance])
        self._write(instance, value)
