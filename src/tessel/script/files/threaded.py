"""Libraries that open files on threads of their own, where no event can be raised.

Each looks at the path first, on the script's thread. The stack then says what is to follow.
"""

import os
import re
import sys
from enum import Enum, auto
from traceback import walk_stack

from tessel.script.files.merge import is_folder
from tessel.values import tree

#: How Arrow names the files of one call. A second run adds others beside them.
_RANDOM_NAME = re.compile(r"[0-9a-f]{32}-[^/]+$")
_DATA_SET = re.compile(r"\.(parquet|parq|pq)$|/[._][^/]*$")


class Intent(Enum):
    WRITE = auto()  #: A file, anew.
    FILL = auto()  #: A folder, with files whose names are the same in each run.
    SCATTER = auto()  #: The same, with random names.


def intent_at(path: str) -> Intent | None:
    """Say what the library that is looking at a real path is about to do there."""
    if "polars" not in sys.modules and "pyarrow.dataset" not in sys.modules:
        return None
    for frame, _ in walk_stack(sys._getframe()):
        module, function = frame.f_globals.get("__name__"), frame.f_code.co_name
        if module == "polars.lazyframe.frame" and function.startswith("sink_"):
            if _names(frame.f_locals.get("path"), path) and not frame.f_locals.get("lazy"):
                return Intent.WRITE
        elif (module, function) == ("pyarrow.dataset", "write_dataset"):
            given = frame.f_locals
            if _names(given.get("base_dir"), path):
                is_random = _RANDOM_NAME.match(str(given.get("basename_template")))
                adds = given.get("existing_data_behavior") == "overwrite_or_ignore"
                return Intent.SCATTER if is_random and adds else Intent.FILL
    return None


def is_reading() -> bool:
    """Whether compiled code that asks for a file's size is about to read it on another thread."""
    frames = walk_stack(sys._getframe()) if "polars" in sys.modules else ()
    return any(str(f.f_globals.get("__name__")).startswith("polars.") for f, _ in frames)


def is_data_set(folder: str) -> bool:
    """Whether a folder holds nothing else, so that it can go back as a whole."""
    names = (name for name, _ in tree.walk(folder) if not is_folder(folder + name))
    return not f"{os.getcwd()}/".startswith(folder + "/") and all(map(_DATA_SET.search, names))


def random_names(folder: str) -> list[str]:
    return [name for name, _ in tree.walk(folder) if _RANDOM_NAME.search(name)]


def _names(argument: object, path: str) -> bool:
    is_path = isinstance(argument, str | os.PathLike)
    return is_path and os.path.realpath(os.path.expanduser(argument)) == path  # type: ignore[call-overload]
