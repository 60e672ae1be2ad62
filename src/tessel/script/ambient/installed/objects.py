"""The libraries' objects that a call carries, and for which a copy might not do."""

import contextlib
import sys
from collections.abc import Callable
from typing import Any

from tessel.ambient.installed import packages, surveys, wholeness
from tessel.script.ambient.installed import lending
from tessel.script.gating import loader
from tessel.usercode.gating import sources
from tessel.values import codec, compare, finalizers, quantities, tensors, wrapped
from tessel.values.encoder import Encoder

#: It gets all that a call carries, before that runs in the script. What it returns says, given the
#: result, whether copies would have done.
Trial = Callable[[Any], Callable[[Any], bool]]


class Doubt(Exception):
    """Ends the packing of a call. Its text is why that must run in the script, and a remedy."""

    def __init__(self, reason: str, trial: Trial | None = None) -> None:
        super().__init__(reason)
        self.trial = trial


class Lent(Doubt):
    """Something else holds a compiled part. That may be the packing itself; see `lending`."""


def doubt_about(
    value: Any,
    encoder: Encoder,
    is_whole_argument: bool,
    may_lend: bool,
    has_passed: Callable[[Trial], bool],
) -> Doubt | None:
    name, is_written = type(value).__name__, len(encoder.parts) == 1
    if tensors.is_tensor(value):
        return _doubt_about_tensor(value, is_written, has_passed)
    if own := quantities.doubt_about(value):
        return Doubt(
            f"they get a quantity whose registry has its own {own}. To run them in parallel, use"
            " pint.get_application_registry()"
        )
    unfilled = f"they write a {name}, which a sync cannot fill in place. {_RETURN_IT}"
    if is_written and _cannot_be_filled(value, encoder, is_whole_argument):
        return Doubt(unfilled)
    if is_written and may_lend and lending.may_lend(value):
        return Lent(unfilled)
    home = None if is_written else packages.held_objects().get(id(value))
    if home and not has_passed(_try_reading) and any(value is each for each in _imported_objects()):
        reason = f"they change {home}. To run them in parallel, make such an object in the task"
        return Doubt(reason, _try_reading)
    return None


_RETURN_IT = "To run them in parallel, have each return a new one"


def _cannot_be_filled(value: Any, encoder: Encoder, is_whole_argument: bool) -> bool:
    """A part can be replaced, unless it has memory that something else may view."""
    if wrapped.is_column(value):
        return True
    if not wholeness.is_opaque(type(value)):
        return False
    try:
        return is_whole_argument or not (memoryview(value).readonly or _is_raw(value, encoder))
    except (TypeError, ValueError, BufferError):
        return False


def _is_raw(value: Any, encoder: Encoder) -> bool:
    """Say whether it is only the bytes from which a pickle makes a compiled object anew."""
    if hasattr(type(value), "__setitem__"):
        return False
    unmade = (each for each in reversed(encoder.objects) if encoder.numbers.get(id(each), 0) < 0)
    whole = type(next(unmade, None))
    return wholeness.is_opaque(whole) and not hasattr(whole, "__setitem__")


def _may_change(item: Any) -> bool:
    return bool(type(item).__dictoffset__) and wholeness.is_foreign(type(item))


def _imported_objects() -> list[Any]:
    """Return those that are globals of the user's too."""
    held = packages.held_objects()
    modules = {sys.modules["__main__"], *loader.users_modules()}
    return [
        item
        for module in modules
        for item in [*vars(module).values()]
        if id(item) in held and _may_change(item)
    ]


def _try_reading(_: Any) -> Callable[[Any], bool]:
    """An object that fills a cache does so in the first call, and one that counts in each."""
    copies = []
    for value in _imported_objects():
        # A worker that cannot load it either says so, and the call then stays in the script.
        with contextlib.suppress(Exception), finalizers.sparing():
            copies.append((codec.decode(b"".join(codec.Encoding([value]).pieces()))[0], value))
    return lambda _: all(compare.difference(*pair) is None for pair in copies)


def _doubt_about_tensor(
    tensor: Any, is_written: bool, has_passed: Callable[[Trial], bool]
) -> Doubt | None:
    if tensors.has_graph(tensor) or (is_written and tensor.grad_fn is not None):
        return Doubt("they get a tensor that has a graph. To run them in parallel, detach() it")
    if tensors.hooks_of(tensor):
        return Doubt("they get a tensor with hooks. To run them in parallel, add those in the task")
    if is_written and not tensors.is_alone(tensor):
        return Doubt(f"they write a tensor that shares its memory. {_RETURN_IT}")
    if is_written or not tensor.requires_grad or has_passed(_try_gradients):
        return None
    reason = (
        "gradients pass between them and the script. To run them in parallel, have each return"
        " detached values, and the gradients from torch.autograd.grad"
    )
    # Without these words a worker refuses a gradient, if there is one after all.
    is_likely = any("backward" in text or ".grad" in text for text in sources.texts.values())
    return Doubt(reason, _try_gradients) if is_likely else None


def _try_gradients(values: Any) -> Callable[[Any], bool]:
    def gradients() -> list[int]:
        leaves = (each for each in _tensors_in(values) if each.is_leaf and each.requires_grad)
        return [codec.fingerprint(leaf.grad) for leaf in leaves]

    before = gradients()
    return lambda result: (
        gradients() == before and not any(map(tensors.has_graph, _tensors_in(result)))
    )


def _tensors_in(value: Any) -> list[Any]:
    return list(filter(tensors.is_tensor, surveys.reachable([value])))
