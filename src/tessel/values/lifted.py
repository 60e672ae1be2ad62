"""Telling the tasks of `script.lifting` from the user's, without loading NumPy."""


def is_lifted(function: object) -> bool:
    return getattr(function, "__module__", None) == "tessel.script.lifting.operations"
