"""What the user's code has added to `mimetypes`. Import it before the script's first line.

The module's own tables also hold what the machine's files say, which is for each node to read.
"""

import functools
import sys
from typing import Any

from tessel.ambient.tables import ABSENT, Table
from tessel.values import after_import, hooks
from tessel.values.modules import is_user_file

_added: dict[tuple[str, bool], str] = {}  # By extension, and whether the type is a standard one.


def _watch(module: Any) -> None:
    original = module.add_type

    @functools.wraps(original)
    def add_type(type: str, ext: str, strict: bool = True) -> None:
        original(type, ext, strict)
        if is_user_file(sys._getframe(1).f_code.co_filename):
            _added[ext, strict] = type
            hooks.state_changed()

    module.add_type = add_type


def _write(module: Any, key: tuple[str, bool], value: Any) -> None:
    if value is ABSENT:
        module._db.types_map[key[1]].pop(key[0], None)
        _added.pop(key, None)
    else:
        module.add_type(value, *key)
        _added[key] = value


TABLE = Table("mimetypes", lambda _: dict(_added), _write)
after_import.once("mimetypes", _watch)
