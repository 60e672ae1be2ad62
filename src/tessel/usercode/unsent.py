"""A task fails for lack of a global that only some text names, such as that of a query."""

import re

from tessel.usercode.modes import scope_of
from tessel.values.errors import Unfit

_NO_TABLE = "SQLInterfaceError", "CatalogException"  # Of polars and DuckDB.


def in_place_of(error: BaseException, function: object) -> BaseException:
    if not (isinstance(error, NameError) or type(error).__name__ in _NO_TABLE):
        return error
    is_pythons = type(error) in (NameError, UnboundLocalError)
    found = re.search(r"(?:variable|name|relation) '?(\w+)'? (?:is|was|does) not", str(error))
    if is_pythons or not (found and found[1] in scope_of(function)):
        return error
    return Unfit(f"the task's query names the global `{found[1]}`. Pass it as an argument")
