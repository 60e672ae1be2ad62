"""pyplot's figures, which each process has for itself, though line by line all would share them.

Each tells when it opens, uses and closes one, and `script.ambient.figures` goes through that in
program order. A worker closes the figures that a task leaves.
"""

import functools
import os
import sys
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from tessel.ambient import display
from tessel.values import after_import, hooks, origin
from tessel.values._guard import Guard
from tessel.values.modules import is_user_file

_GIVEN = "given"  # The token of a figure that came to a task as a value.
_NUMBER = "number", "_number"  # Where a figure keeps it, before Matplotlib 3.10 and since.


def watch() -> None:
    after_import.once("matplotlib.pyplot", _wrap)


def end_task() -> None:
    while managers:
        _, manager = managers.popitem()
        _tell_form(manager)
        _tell("left", manager, _is_blank(manager))
        is_sent = "_tessel_sent" in vars(manager)  # Then the script's copy is open, and shows.
        if not is_sent and (picture := display.render_open_figure(manager.canvas.figure)):
            _tell("pictured", manager, picture)
        manager.destroy()


class _Managers(OrderedDict[Any, Any]):
    def __setitem__(self, number: Any, manager: Any) -> None:
        if "_tessel_token" not in vars(manager):
            is_given = hooks.in_worker and _asker(4) == "__setstate__"
            manager._tessel_token = _GIVEN if is_given else os.urandom(8).hex()
        super().__setitem__(number, manager)
        _tell("raised", manager, not hooks.in_worker, int(number))
        _tell_form(manager)

    def pop(self, number: Any) -> Any:  # type: ignore[override]
        if number not in self and type(number) is int and not hooks.in_worker:
            _tell("closed elsewhere", None, number)
        _tell("closed", manager := super().pop(number))
        return manager

    def clear(self) -> None:
        is_inline_show = _asker(4) == "show"  # It calls `plt.close`, and that `Gcf.destroy_all`.
        _tell("shown all" if is_inline_show else "closed all", None)
        elsewhere.clear()
        if in_script:
            in_script.clear()
            hooks.state_changed()
        super().clear()


#: Those of the open figures, by number.
managers = _Managers()
#: The numbers of those that other processes have, if the running task was handed them.
elsewhere: list[int] = []
#: Those that the script had at its call.
in_script: list[int] = []
#: In the script, it waits for all calls, and gives each open figure's number by its token.
count: Callable[[], dict[str, int]] = dict
#: In a notebook, it shows and closes those that tasks have left open, as the end of a cell does.
show_left: Callable[[], None] = lambda: None  # noqa: E731


def numbers() -> list[int]:
    watch()  # Until then `managers` is empty.
    return sorted(map(int, managers))


def keep(guard: Guard) -> None:
    if managers:
        guard.expect_equal(numbers, numbers())
    else:
        guard.expect_empty(managers)


def _others() -> list[int]:
    """The user asks for a number. Give this process's figures those they have line by line."""
    wanted, own = count(), [*managers.values()]
    new = [wanted.get(getattr(each, "_tessel_token", ""), each.num) for each in own]
    if new != [*managers] and len({*new}) == len(new):
        OrderedDict.clear(managers)
        for manager, number in zip(own, new, strict=True):
            OrderedDict.__setitem__(managers, number, manager)
            manager.num, names = number, vars(manager.canvas.figure)
            names.update((name, number) for name in _NUMBER if name in names)
    return [*wanted.values(), *(elsewhere or in_script)]


def _number_of(figure: Any) -> Any:
    if _is_asked_by_user():
        _others()
    if name := next(filter(vars(figure).__contains__, _NUMBER), ""):
        return vars(figure)[name]
    raise AttributeError("'Figure' object has no attribute 'number'")


def _is_asked_by_user() -> bool:
    return is_user_file(sys._getframe(2).f_code.co_filename)


def _wrap(pyplot: Any) -> None:
    registry = pyplot._pylab_helpers.Gcf
    managers.update(registry.figs)
    registry.figs = managers
    get_active, figure, get_fignums = registry.get_active, pyplot.figure, pyplot.get_fignums

    def told_get_active() -> Any:
        manager = get_active()
        if _asker(2) == "close":
            _tell("closing", manager)
        elif _asker(2) == "gcf":
            _tell("wiping" if _asker(3) == "clf" else "using", manager, _is_blank(manager))
        return manager

    @functools.wraps(figure)
    def told_figure(num: Any = None, *args: Any, **kwargs: Any) -> Any:
        if type(num) in (int, str):
            found = (m for m in managers.values() if num in (m.num, m.canvas.figure.get_label()))
            _tell("naming", manager := next(found, None), _is_blank(manager), num)
        elif num is None and (elsewhere or in_script):
            num = max([*(elsewhere or in_script), *managers]) + 1
        made = figure(num, *args, **kwargs)
        if kwargs.get("clear"):
            _tell("wiping", get_active(), True)
        return made

    @functools.wraps(get_fignums)
    def told_get_fignums() -> Any:
        if _asker(2) == "plot":  # pandas draws a Series on the current figure, if there is one.
            _tell("using", manager := get_active(), _is_blank(manager))
        others = _others() if _is_asked_by_user() else ()
        return sorted({*get_fignums(), *others})

    @functools.wraps(pyplot.fignum_exists)
    def exists_anywhere(num: Any, exists: Any = pyplot.fignum_exists) -> Any:
        return (_is_asked_by_user() and num in _others()) or exists(num)

    def told_clf(clear: Callable[[], None] = pyplot.clf) -> None:
        clear()
        _tell_form(get_active())
        _tell("left", get_active(), True)

    @functools.wraps(pyplot.Figure.savefig)
    def told_savefig(
        self: Any, *args: Any, save: Any = pyplot.Figure.savefig, **kwargs: Any
    ) -> Any:
        if self.canvas.manager in managers.values():
            _tell_form(self.canvas.manager)
            _tell("saving", self.canvas.manager)
        return save(self, *args, **kwargs)

    @functools.wraps(pyplot.Figure.__getstate__)
    def noted_getstate(self: Any, get: Any = pyplot.Figure.__getstate__) -> Any:
        if self.canvas.manager in managers.values():
            self.canvas.manager._tessel_sent = True
        return get(self)

    if hooks.in_worker and origin.has_shell:
        pyplot.Figure.__getstate__ = noted_getstate
    pyplot.Figure.savefig, pyplot.fignum_exists = told_savefig, exists_anywhere
    pyplot.Figure.number = property(_number_of, lambda self, new: vars(self).update(number=new))
    registry.get_active = staticmethod(told_get_active)
    pyplot.figure, pyplot.get_fignums = told_figure, told_get_fignums
    pyplot.clf = functools.wraps(pyplot.clf)(told_clf)


def _asker(depth: int) -> str:
    return sys._getframe(depth).f_code.co_name


def _is_blank(manager: Any) -> bool:
    return manager is None or len(manager.canvas.figure.get_children()) <= 1  # Its background.


def _tell(event: str, manager: Any, *details: Any) -> None:
    if (token := getattr(manager, "_tessel_token", "")) != _GIVEN:
        hooks.tell("figure", event, token, *details)


def _tell_form(manager: Any) -> None:
    """Tell what `clf` leaves as it is."""
    if getattr(manager, "_tessel_token", "") == _GIVEN:  # It may be only half decoded.
        return
    figure = manager.canvas.figure
    parts = figure.get_size_inches(), figure.dpi, figure.get_facecolor()
    _tell("form", manager, (*map(str, parts), type(figure.get_layout_engine()).__name__))
