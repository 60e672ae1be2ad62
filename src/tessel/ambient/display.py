"""Rich output of a notebook's tasks: `display`, and Matplotlib's inline figures.

A worker has no IPython shell. While IPython's own `display` runs there, a stand-in takes the
shell's place. It formats as the shell would, and tells each result as an event, which
`script.ambient.display` hands to the real shell in its turn.
"""

import builtins
import contextlib
import functools
import pickle
import sys
from collections.abc import Callable, Iterable, Iterator
from types import SimpleNamespace
from typing import Any

from tessel.ambient.tables import Table
from tessel.values import after_import, hooks, origin
from tessel.values._guard import Guard

METHODS = "publish", "clear_output"  #: Of a shell's publisher.
_INLINE = "matplotlib_inline.backend_inline"
#: How a notebook shows figures unless it is told otherwise.
_USUAL: dict[str, Any] = {
    "shows open figures": True,
    "formats": ["png"],
    "options": {"bbox_inches": "tight"},
}
_settings = dict(_USUAL)  # A worker's, which follow the script's.
_collected: list[list[bytes]] = []  # While a figure is rendered for later.

#: In the script, the shell whose cells call tasks.
shell: Any = None


def usual_backend() -> str:
    """Return the Matplotlib backend that workers have unless the script chooses another."""
    name = origin.environment.get("MPLBACKEND", "")
    return name if origin.has_shell and name.endswith("inline") else "agg"


def watch() -> None:
    """Call this before a template imports IPython, whose other modules copy these functions."""
    after_import.once("IPython.core.display_functions", _wrap)


def add_builtin() -> None:
    """IPython makes `display` a built-in name. A worker imports it only if a task calls it."""

    def display(*objects: Any, **options: Any) -> Any:
        from IPython.display import display

        return display(*objects, **options)  # type: ignore[no-untyped-call]

    if origin.has_shell:
        vars(builtins).setdefault("display", display)


def render_open_figure(figure: Any) -> list[bytes]:
    """Return what the end of a cell would publish for a figure that is still open then."""
    inline = sys.modules.get(_INLINE)
    if not (origin.has_shell and inline and _settings["shows open figures"]):
        return []
    _collected.append([])
    try:
        inline.display(figure, metadata=inline._fetch_figure_metadata(figure))
        return _collected[-1]
    finally:
        _collected.pop()


def _wrap(module: Any) -> None:
    if origin.has_shell:
        for name in "display", "publish_display_data", "clear_output":
            setattr(module, name, _with_stand_in(getattr(module, name)))


def _with_stand_in(function: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(function)
    def showing(*arguments: Any, **options: Any) -> Any:
        with _stand_in():
            return function(*arguments, **options)

    return showing


@contextlib.contextmanager
def _stand_in() -> Iterator[None]:
    from IPython.core.formatters import DisplayFormatter
    from IPython.core.interactiveshell import InteractiveShell

    cls: Any = InteractiveShell
    if getattr(usual := cls._instance, "showtraceback", None) is _show_error:  # A nested call.
        yield
        return
    stand_in = cls.__new__(cls)
    publisher = {name: functools.partial(_tell, name) for name in METHODS}
    stand_in._trait_values |= {
        "display_formatter": DisplayFormatter(),
        "display_pub": SimpleNamespace(**publisher),
    }
    vars(stand_in).update(stand_in._trait_values, showtraceback=_show_error)
    if _INLINE in sys.modules:
        select = sys.modules[_INLINE].select_figure_formats
        select(stand_in, _settings["formats"], **_settings["options"])
    cls._instance = stand_in
    try:
        yield
    finally:
        cls._instance = usual


def _show_error(information: Any) -> None:
    """A shell shows a formatter's error, and goes on."""
    sys.excepthook(*information)


def _tell(method: str, *arguments: Any, **options: Any) -> None:
    request = pickle.dumps((method, tuple(map(_portable, arguments)), _portable(options)))
    if _collected:
        _collected[-1].append(request)
    else:
        hooks.tell("display", request)


def _portable(value: Any) -> Any:
    """A kernel sends any iterable as a list, and some cannot be pickled, as `dict.keys()`."""
    if isinstance(value, dict):
        return {key: _portable(each) for key, each in value.items()}
    try:
        pickle.dumps(value)
    except (TypeError, AttributeError, pickle.PicklingError):
        if isinstance(value, Iterable) and not isinstance(value, str):
            return list(map(_portable, value))
    return value


def _read(_: object = None) -> dict[str, Any]:
    if shell is None:
        return dict(_settings)
    config, library = shell.config.get("InlineBackend", {}), sys.modules.get("matplotlib")
    backend = dict.get(library.rcParams, "backend") if library else None
    is_inline = type(backend) is not str or backend.endswith("inline")
    if not (is_inline and library and _INLINE in sys.modules):  # No figure has been made yet.
        one = config.get("figure_format")
        return {
            "shows open figures": is_inline,
            "formats": [one] if one else sorted(config.get("figure_formats", _USUAL["formats"])),
            "options": dict(config.get("print_figure_kwargs", _USUAL["options"])),
        }
    # `set_matplotlib_formats` changes only the formatters, so those say what holds.
    figure, formatters = sys.modules[_INLINE].Figure, shell.display_formatter.formatters.values()
    printers = (each.type_printers.get(figure) for each in formatters)
    options = [dict(each.keywords) for each in printers if isinstance(each, functools.partial)]
    formats = sorted(each.pop("fmt", "retina") for each in options)
    return {
        "shows open figures": library.is_interactive(),
        "formats": formats,
        "options": {k: v for each in options for k, v in each.items() if k != "base64"},
    }


def _keep(_: object, guard: Guard) -> None:
    if shell is not None:
        guard.expect_equal(_read, _read())


TABLE = Table(
    __name__,
    _read,
    lambda _, key, value: _settings.update({key: value}),
    lambda _, key, value: value != _USUAL[key],
    _keep,
)
