"""The tasks behind lifted operations. Workers import this module."""

import pkgutil
from typing import Any

from tessel.usercode.modes import ReadWriteFile


def on_paths(operands: list[ReadWriteFile], name: str, /, *args: Any, **kwargs: Any) -> Any:
    """Each operand has a mode of its own. The function finds them under the script's spellings."""
    return pkgutil.resolve_name(name)(*args, **kwargs)


def put(path: str, mode: str, content: bytes) -> None:
    with open(path, mode) as file:
        file.write(content)
