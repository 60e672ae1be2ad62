"""PyTorch's tensors. Their pickle has no gradient, differs in each run, and fills nothing in place.

A graph cannot travel. So a result that had one arrives with a stump, which refuses to be
differentiated, and an argument that has one keeps its call in the script.
"""

import bisect
import ctypes
import functools
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import numpy as np
from numpy.lib.array_utils import byte_bounds

from tessel.values.errors import Unfit, met

NAMES = "torch.Tensor", "torch.nn.parameter.Parameter"
_HOOKS = {
    "register_hook": "_backward_hooks",
    "register_post_accumulate_grad_hook": "_post_accumulate_grad_hooks",
}


def is_tensor(value: Any) -> bool:
    return f"{type(value).__module__}.{type(value).__name__}" in NAMES


def is_dense(tensor: Any) -> bool:
    torch = sys.modules["torch"]
    is_odd = tensor.is_quantized or tensor.is_nested or tensor.is_conj() or tensor.is_neg()
    return tensor.layout is torch.strided and tensor.device.type == "cpu" and not is_odd


def has_graph(tensor: Any) -> bool:
    return tensor.grad_fn is not None and not hasattr(tensor.grad_fn, "is_stump")


def hooks_of(tensor: Any) -> tuple[tuple[str, Any], ...]:
    """Return each after the name of the method that registers it."""
    tables = ((method, getattr(tensor, name, None)) for method, name in _HOOKS.items())
    return tuple((method, hook) for method, table in tables if table for hook in table.values())


def share_memory(made: Sequence[Any], given: Sequence[Any]) -> bool:
    """Say whether a new tensor or array lies in a given one, where at least one is a tensor."""
    known = set(map(id, given))
    new = [each for each in made if id(each) not in known]
    for tensors, others in (new, given), (given, new):
        spans = sorted(_spans(filter(is_tensor, tensors)))  # Two storages overlap only if equal.
        for low, high in _spans(others) if spans else ():
            if (at := bisect.bisect_left(spans, (high, 0))) and spans[at - 1][1] > low:
                return True
    return False


def _spans(values: Iterable[Any]) -> Iterator[tuple[int, int]]:
    for each in values:
        if type(each) is np.ndarray and each.size:
            yield byte_bounds(each)
        elif is_tensor(each) and is_dense(each) and each.numel():
            storage = each.untyped_storage()
            yield storage.data_ptr(), storage.data_ptr() + storage.nbytes()


def is_alone(tensor: Any) -> bool:
    """Say whether no view or array shares a tensor's memory."""
    if not is_dense(tensor):
        return False
    storage = tensor.untyped_storage()
    users = sys.modules["torch"]._C._storage_Use_Count(storage._cdata)
    return bool(storage.resizable() and users <= 2)  # The tensor, and `storage`.


def reduce(tensor: Any) -> Any:
    if not is_dense(tensor):
        return tensor.__reduce_ex__(4)
    storage = tensor.untyped_storage()
    content = ctypes.string_at(storage.data_ptr(), storage.nbytes()) if storage.nbytes() else b""
    layout = tensor.storage_offset(), tuple(tensor.shape), tensor.stride()
    if tensor.grad_fn is not None:
        arguments = content, tensor.dtype, layout, type(tensor.grad_fn).__name__
        return _with_stump, arguments, dict(vars(tensor)) or None
    state = content, tensor.dtype, layout, tensor.requires_grad, tensor.grad, dict(vars(tensor))
    return _new, (type(tensor),), state + hooks_of(tensor), None, None, _fill


def _new(cls: Any) -> Any:
    import torch  # type: ignore[import-not-found,unused-ignore]

    with torch.inference_mode(False):
        return torch.Tensor._make_subclass(cls, torch.empty(0, device="cpu"))


def _build(content: bytes, dtype: Any, layout: Any) -> Any:
    import torch

    storage = torch.UntypedStorage(len(content), device="cpu")
    ctypes.memmove(storage.data_ptr(), content, len(content))
    with torch.inference_mode(False):
        return torch.empty(0, dtype=dtype, device="cpu").set_(storage, *layout)


def _fill(tensor: Any, state: tuple[Any, ...]) -> None:
    *data, requires_grad, grad, names = state[:6]
    tensor.requires_grad, tensor.grad = False, None
    tensor.data = _build(*data)
    tensor.requires_grad, tensor.grad = requires_grad, grad
    vars(tensor).update(names)
    for method, hook in () if hooks_of(tensor) else state[6:]:
        getattr(tensor, method)(hook)


def _with_stump(content: bytes, dtype: Any, layout: Any, name: str) -> Any:
    import torch

    with torch.inference_mode(False), torch.enable_grad():
        root = torch.empty(0, device="cpu", requires_grad=True)
        return _stump(name).apply(root, [_build(content, dtype, layout)])


@functools.cache
def _stump(name: str) -> Any:
    """It has the name of the step that it stands for, which a tensor prints."""
    import torch

    def backward(*_: object) -> None:
        raise met(
            Unfit(
                "a gradient must go back through the result of a task, whose graph stayed in its"
                " worker. Call backward() or torch.autograd.grad() in the task, and return the"
                " gradients; or return the result with .detach()"
            )
        )

    methods = {"forward": staticmethod(lambda _, root, held: held[0]), "backward": backward}
    function: Any = type(name, (torch.autograd.Function,), methods)
    function._backward_cls.__name__, function._backward_cls.is_stump = name, True
    return function
