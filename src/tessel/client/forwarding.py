"""Special methods that pass every operation on to a real value. Futures and traps share them."""

import copy
import math
import operator
import os
from collections.abc import Callable
from typing import Any

_ARITHMETIC = "add sub mul matmul truediv floordiv mod pow lshift rshift and xor or".split()  # noqa: SIM905
_COMPARISONS, _UNARY = ("lt", "le", "eq", "ne", "gt", "ge"), ("neg", "pos", "invert")


def _method(name: str) -> Callable[..., Any]:
    return lambda value, *args, **kwargs: getattr(value, name)(*args, **kwargs)


def _swapped(operation: Callable[[Any, Any], Any]) -> Callable[[Any, Any], Any]:
    return lambda right, left: operation(left, right)


def _operations() -> dict[str, Callable[..., Any]]:
    plain: list[Callable[..., Any]] = [abs, bool, bytes, complex, dir, divmod, float, format, hash]
    plain += [int, iter, len, next, pow, repr, reversed, round, str, setattr, delattr]
    plain += [math.ceil, math.floor, math.trunc, os.fspath, copy.copy, copy.deepcopy]
    found = {f"__{function.__name__}__": function for function in plain}
    for name in *_COMPARISONS, *_UNARY, "index", "contains", "getitem", "setitem", "delitem":
        found[f"__{name}__"] = getattr(operator, name)
    for name in _ARITHMETIC:
        found.setdefault(f"__{name}__", getattr(operator, f"__{name}__"))
        found[f"__r{name}__"] = _swapped(getattr(operator, f"__{name}__"))
        found[f"__i{name}__"] = getattr(operator, f"__i{name}__")
    found["__rdivmod__"] = _swapped(divmod)
    for name in "__call__", "__enter__", "__exit__", "__reduce_ex__":
        found[name] = _method(name)
    return found


_OPERATIONS = _operations()
#: Python or a library falls back on something else where a class lacks these, or on the other
#: operand's method, so a stand-in must have them even if the real class does not.
UNIVERSAL = frozenset(
    {"__bool__", "__copy__", "__deepcopy__", "__array__", "__array_ufunc__", "__array_function__"}
)


def special_methods(unwrap: Callable[[Any], Any]) -> dict[str, Callable[..., Any]]:
    """Return methods that act on `unwrap(self)`. It must leave ordinary values alone."""

    def forward(operation: Callable[..., Any]) -> Callable[..., Any]:
        return lambda self, /, *args, **kwargs: operation(unwrap(self), *args, **kwargs)

    def nested(value: Any) -> Any:
        cls = type(value)
        if cls is list or cls is tuple:
            return cls(map(nested, value))
        return {key: nested(item) for key, item in value.items()} if cls is dict else unwrap(value)

    def array(self: object, dtype: Any = None, copy: bool | None = None) -> Any:
        import numpy as np

        return np.array(unwrap(self), dtype, copy=copy)

    def array_ufunc(self: object, ufunc: Any, method: str, /, *args: Any, **kwargs: Any) -> Any:
        return getattr(ufunc, method)(*map(unwrap, args), **nested(kwargs))

    def array_function(self: object, function: Any, _: Any, args: Any, kwargs: Any) -> Any:
        import numpy as np

        args, kwargs = nested(args), nested(kwargs)
        for each in *args, *kwargs.values():  # NumPy may have found this one inside a ragged array.
            if isinstance(each, np.ndarray) and each.dtype.kind == "O":
                for place in np.ndindex(each.shape):
                    if (item := unwrap(each[place])) is not each[place]:
                        each[place] = item
        unwrap(self)  # Or in any other sequence.
        return function(*args, **kwargs)

    methods = {name: forward(operation) for name, operation in _OPERATIONS.items()}
    methods.update(__array__=array, __array_ufunc__=array_ufunc, __array_function__=array_function)
    return methods
