"""Seeing the first use of a `cached_property` of the script's objects, or of a call's copies."""

import functools
from typing import Any

from tessel.values import hooks
from tessel.values.residue import Variable

__tessel__ = None  # A property may return futures through this module.


@functools.cache
def watch() -> None:
    kind: Any = functools.cached_property
    get = kind.__get__

    def __get__(self: Any, instance: object, owner: type | None = None) -> Any:
        if not (name := hooks.name_of(instance)) or self.attrname in vars(instance):
            return get(self, instance, owner)
        holder = f"the cached property {type(instance).__qualname__}.{self.attrname}"
        hooks.before_entry(variable := Variable(holder, name), instance)
        compute = functools.partial(get, self, instance, owner)
        hooks.tell("filling", holder, name)
        try:
            vars(instance)[self.attrname] = value = hooks.make_entry(variable, compute, instance)
        except BaseException:
            hooks.tell("filled", holder, name, None)
            raise
        hooks.tell("filled", holder, name, (None, None))
        return value

    kind.__get__ = __get__
