"""Parts of written arguments that a task's exception holds. A handler gets the script's own."""

from collections.abc import Sequence
from typing import Any

from tessel.values.compare import difference
from tessel.values.errors import CannotTravel
from tessel.values.members import all_objects
from tessel.values.nodes import ATOMS

#: An attribute. By another's name, or a position in `args`, it has a written argument's index and
#: the number of an object in that.
_PLACES = "tessel_written"


def note_places(error: BaseException, written: Sequence[Any]) -> None:
    fields = {key: id(item) for key, item in _fields(error).items() if type(item) not in ATOMS}
    places: dict[Any, tuple[int, int]] = {}
    for index, argument in enumerate(written if fields else ()):
        numbers = {id(each): number for number, each in enumerate(_inside(argument))}
        places |= {key: (index, numbers[at]) for key, at in fields.items() if at in numbers}
    if places:
        vars(error)[_PLACES] = places


def give_originals(error: BaseException, written: Sequence[Any]) -> None:
    """The arguments must be up to date."""
    if not (places := vars(error).pop(_PLACES, None)):
        return
    fields = _fields(error)
    for key, (index, number) in places.items():
        for own in _inside(written[index])[number : number + 1] if index < len(written) else ():
            if difference(fields[key], own) is None:
                fields[key] = own
    object.__setattr__(error, "args", tuple(fields.pop(at) for at in range(len(error.args))))
    vars(error).update(fields)


def _fields(error: BaseException) -> dict[Any, Any]:
    return dict(enumerate(error.args)) | vars(error)


def _inside(argument: Any) -> list[Any]:
    try:
        return all_objects([argument])
    except CannotTravel:  # Then the argument is not stored either.
        return []
