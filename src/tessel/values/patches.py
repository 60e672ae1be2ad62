"""Functions of libraries that the user's code has replaced. A wrapper may still call one."""

from typing import Any

#: In the script: the places of the originals, by id.
replaced: dict[int, tuple[Any, str]] = {}
#: In a worker: what was in each place before it took on the script's state.
displaced: dict[tuple[Any, Any], Any] = {}


def original(owner: Any, name: str) -> Any:
    return displaced.get((owner, name), vars(owner).get(name))
