"""Where a class comes from. None of the user's code runs to tell."""

import sys
import types

from tessel.usercode.gating.sources import is_users

_HEAP_TYPE = 1 << 9
members_of = vars(type)["__dict__"].__get__


def module_of(cls: type) -> str:
    is_static = not type.__getattribute__(cls, "__flags__") & _HEAP_TYPE
    name = cls.__module__ if is_static else members_of(cls).get("__module__")
    return name if type(name) is str else ""


def is_users_class(cls: type) -> bool:
    module = sys.modules.get(name := module_of(cls))
    file = vars(module).get("__file__") if isinstance(module, types.ModuleType) else None
    return name == "__main__" or is_users(file or "<frozen>")
