"""The `task` decorator."""

import functools
import inspect
import math
import types
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, NamedTuple, TypeVar, overload

from tessel.cpython._calling import calling_frame
from tessel.protocol.sizes import parse_size
from tessel.script import engine
from tessel.usercode.modes import Parameters, Shape
from tessel.values import hooks

if TYPE_CHECKING:
    from tessel.script.calls import Line, Prepared

Function = TypeVar("Function", bound=Callable[..., Any])
__tessel__ = None  # The gate lets futures through to functions whose module has this name.

_LIMITS = {"cores": (1, 1024), "retries": (0, 10**6), "returns": (0, 10**6)}
_MAX_MEMORY = 64 * 10**12
LAZY = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


class Options(NamedTuple):
    cores: int = 1
    memory: int = 0
    timeout: float = 0.0
    retries: int = 0
    returns: int | None = None


class Task:
    """A decorated function, and what has been worked out about it."""

    def __init__(self, function: Callable[..., Any], options: Options) -> None:
        self.function, self.options = function, options
        self.name: str = getattr(function, "__name__", type(function).__name__)
        self.prepared: Prepared | None = None
        self.lines: dict[int, Line] = {}  #: The last one at each place in the calling code.

    def __getstate__(self) -> dict[str, Any]:
        """Leave out what belongs to this process's job, for a library that pickles the function."""
        return vars(Task(self.function, self.options))

    def __setstate__(self, state: dict[str, Any]) -> None:
        """In a pool's process, calls run where they are made, as they do in a forked child."""
        import multiprocessing

        vars(self).update(state)
        if engine.current is None and multiprocessing.parent_process() is not None:
            engine.current = engine.Engine()

    @functools.cached_property
    def parameters(self) -> Parameters:
        # Not at decoration: annotations may name things that are defined further down.
        return Parameters(self.function)

    def shape(self, args: tuple[Any, ...], kwargs: dict[str, Any]) -> Shape:
        # Not earlier: these import NumPy, and a worker needs neither.
        from tessel.usercode.declared import fields, overwrites, passed_on

        parameters = self.parameters
        try:
            shape = passed_on.find_shape(self.function, parameters, len(args), tuple(kwargs))
        except TypeError as error:
            problem = error
        else:
            fields.watch_fields(shape, dict(enumerate(args)) | kwargs)
            proofs = () if parameters.as_declared else overwrites.proofs(self.function, shape)
            return shape.widened(use for use, proof in proofs if not proof.may_hold())
        if not hasattr(self.function, "__wrapped__"):
            if type(self.function) is types.FunctionType and not vars(self.function):
                self.function(*args, **kwargs)  # It cannot start, and Python says why.
            raise TypeError(f"{self.name}() {problem}")
        if parameters.declarations:
            raise TypeError(
                f"the decorator under @task changes the arguments of {self.name}(), so their modes"
                f" are unknown ({problem}); put @task nearest to the function"
            )
        return Shape({})


@overload
def task(function: Function, /) -> Function: ...
@overload
def task(
    *,
    cores: int = 1,
    memory: int | str | None = None,
    timeout: float | None = None,
    retries: int = 0,
    returns: int | None = None,
) -> Callable[[Function], Function]: ...
def task(function: Any = None, /, **given: Any) -> Any:
    """Make calls of a function run on the cluster. Each returns a future at once.

    `cores` is how many cores and math-library threads a call gets, `memory` how much it needs (such
    as "8GB"), `timeout` how many seconds it may take, and `retries` how often it is run again after
    it raises or crashes. With `returns=n`, a call gives n futures, one for each item of its result.
    """
    options = _check_options(given)
    if function is None:
        return functools.partial(_decorate, options=options)
    return _decorate(function, options)


def _decorate(function: Any, options: Options) -> Any:
    if isinstance(function, staticmethod | classmethod):
        return type(function)(_decorate(function.__func__, options))
    if isinstance(function, types.MethodType):
        return types.MethodType(_decorate(function.__func__, options), function.__self__)
    if not callable(function):
        raise TypeError(
            f"@task takes a function, not {function!r}; give options by name, as in @task(cores=4)"
        )
    # A generator or coroutine does its work after the call, in the script.
    if hooks.in_worker or getattr(getattr(function, "__code__", None), "co_flags", 0) & LAZY:
        return function
    if getattr(function, "__tessel_function__", None) is getattr(function, "__wrapped__", False):
        function = function.__wrapped__
    described = Task(function, options)

    def call(*args: Any, **kwargs: Any) -> Any:
        return (engine.current or engine.get()).call(described, args, kwargs, calling_frame())

    functools.update_wrapper(
        call, function, updated=() if isinstance(function, type) else ["__dict__"]
    )
    call.__tessel_function__ = function  # type: ignore[attr-defined]
    return call


def _check_options(given: dict[str, Any]) -> Options:
    for name in given.keys() - Options._fields:
        raise TypeError(f"@task has no option {name!r}; it has {', '.join(Options._fields)}")
    options = {name: value for name, value in given.items() if value is not None}
    for name, limits in _LIMITS.items():
        if name in options:
            options[name] = _whole_number(name, options[name], *limits)
    if "memory" in options:
        options["memory"] = _memory(options["memory"])
    if "timeout" in options:
        options["timeout"] = _seconds(options["timeout"])
    return Options(**options)


def _whole_number(name: str, value: Any, least: int, most: int) -> int:
    problem = f"@task({name}={value!r}): {name} must be a whole number from {least} to {most}"
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise TypeError(problem)
    if not least <= value <= most:
        raise ValueError(problem)
    return int(value)


def _memory(value: Any) -> int:
    problem = f"@task(memory={value!r}): memory must be a size such as '8GB', up to 64TB"
    if isinstance(value, bool) or not (isinstance(value, str) or hasattr(value, "__float__")):
        raise TypeError(problem)
    try:
        size = parse_size(value)
    except ValueError:
        raise ValueError(problem) from None
    if not 0 < size <= _MAX_MEMORY:
        raise ValueError(problem)
    return size


def _seconds(value: Any) -> float:
    problem = f"@task(timeout={value!r}): timeout must be a number of seconds above 0"
    if isinstance(value, bool) or not hasattr(value, "__float__"):
        raise TypeError(problem)
    if not value > 0:
        raise ValueError(problem)
    return 0.0 if value == math.inf else float(value)
