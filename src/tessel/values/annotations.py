"""From Python 3.14: annotations of which some name a thing that is not defined."""

import importlib
import sys
from typing import Any

from tessel.values.marks import Apply

_FORWARDREF, _STRING = 3, 4


def stand_in(owner: Any) -> Apply | None:
    """Return what to send for the function that works a definition's annotations out, if any."""
    if sys.version_info < (3, 14) or not getattr(owner, "__annotate__", None):
        return None
    try:
        owner.__annotations__  # noqa: B018
    except NameError as error:
        get = importlib.import_module("annotationlib").get_annotations
        found = get(owner, format=_FORWARDREF)
        # A reference would bring all of its module's globals with it.
        known = {name: value for name, value in found.items() if "ForwardRef(" not in repr(value)}
        return Apply(Unresolved, known, get(owner, format=_STRING), str(error), error.name)
    except Exception:
        return None
    return None


def in_form(known: dict[str, Any], form: int, /) -> Any:
    library = importlib.import_module("annotationlib")
    return library.annotations_to_string(known) if form == _STRING else known


class Unresolved:
    def __init__(self, known: dict[str, Any], texts: dict[str, str], error: str, name: str) -> None:
        self._known, self._texts, self._error, self._name = known, texts, error, name

    def __call__(self, form: int, /) -> dict[str, Any]:
        if form == _STRING:
            return dict(self._texts)
        if form != _FORWARDREF:
            raise NameError(self._error, name=self._name)
        refer = importlib.import_module("annotationlib").ForwardRef
        return {name: self._known.get(name, refer(text)) for name, text in self._texts.items()}
