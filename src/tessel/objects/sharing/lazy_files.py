"""Files behind the lazy datasets that calls have been given.

Line by line, what a task reads of such a dataset stays in it. The script's own would read that
again, which gives the same only as long as the file does.
"""

import functools
import posix
import weakref
from collections.abc import Callable, Sequence
from typing import Any

from tessel.usercode.sites import Site
from tessel.values import _audit, compare, handles
from tessel.values.errors import Unfit, met

Refuse = Callable[[Unfit, int], None]
_ACQUIRE = "_acquire_with_cache_info"  # All of a manager's reads begin here.


def note_call(site: Site, objects: Sequence[Any], refuse: Refuse) -> None:
    for manager in handles.scripts_managers(objects):
        if _ACQUIRE not in vars(manager):
            vars(manager)[_ACQUIRE] = _Guard(manager, refuse)
        guard = vars(manager)[_ACQUIRE]
        guard.find_change(was_open=handles.is_open(manager))
        guard.sites[site.number] = site


class _Guard:
    """Stands in one manager for its method."""

    def __init__(self, manager: Any, refuse: Refuse) -> None:
        self.sites: dict[int, Site] = {}
        self._manager = weakref.proxy(manager)  # A cycle would keep its file open.
        self._acquire = functools.partial(getattr(type(manager), _ACQUIRE), self._manager)
        self._path, self._refuse = manager._args[0], refuse
        self._stamp = _stamp_of(self._path)

    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        was_open = handles.is_open(self._manager)
        try:
            return self._acquire(*args, **kwargs)
        finally:  # Only now is a pending version of the file in place.
            if error := self.find_change(was_open=was_open):
                raise met(error)

    def find_change(self, *, was_open: bool) -> Unfit | None:
        now = _stamp_of(self._path)
        has_lost_name = was_open and now[:1] != self._stamp[:1]
        if now == self._stamp or has_lost_name or not self.sites or compare.is_under_way.get():
            return None
        site = next(iter(self.sites.values()))
        error = Unfit(
            f"{site.name} may have loaded a lazy dataset from {self._path}, which has changed"
            " since. Call load() on the dataset before the call",
            self.sites,
        )
        self._refuse(error, site.number)
        return error


def _stamp_of(path: str) -> tuple[int, ...]:
    _audit.enter()  # This is no look of the script's.
    try:
        status = posix.stat(path)
    except OSError:
        return ()
    finally:
        _audit.leave()
    return status.st_ino, status.st_size, status.st_mtime_ns
