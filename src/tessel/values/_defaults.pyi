from collections.abc import Callable
from typing import Any, Protocol

class Listener(Protocol):
    def before_listing(self, table: Any) -> None:
        """All of its keys are about to matter."""

    def before_miss(self, table: Any, key: Any) -> None:
        """It is asked whether it has a key that it lacks."""

    def before_add(self, table: Any, value: Any) -> None:
        """It is about to get a new key."""

    def before_default(self, table: Any, key: Any, value: Any) -> None:
        """A look-up has made this value. `before_add` follows, unless it has the key by then."""

#: By the id of a `defaultdict`. An entry goes with its table.
listeners: dict[int, Any]

#: The ids of tables' living views, if `list` can read those unheard, as it can from Python 3.13.
views: set[int]

def listen(table: Any, listener: Listener, /) -> None: ...
def count_views(get_objects: Callable[[], list[Any]], /) -> None:
    """Keep `views` from now on. Call it after `listen`."""

def table_behind(view: int, /) -> Any:
    """Return None if that view has gone."""
