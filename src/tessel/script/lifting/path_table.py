"""The standard library's operations on paths that can be lifted."""

import enum
import functools
import inspect
import pkgutil
import re
from typing import Any


class Deed(enum.Enum):
    TEST = enum.auto()  #: Of whether a path is there, or is of some kind.
    MEASURE = enum.auto()
    REMOVE = enum.auto()
    MAKE_FOLDER = enum.auto()
    OVERWRITE = enum.auto()  #: In place, so that the file keeps its permissions.
    UPDATE = enum.auto()
    OPEN = enum.auto()
    LINK = enum.auto()
    RENAME = enum.auto()
    MOVE = enum.auto()  #: Also into a folder.
    COPY = enum.auto()  #: The same.
    COPY_CONTENT = enum.auto()
    COPY_TREE = enum.auto()


class Row:
    def __init__(self, name: str, deed: Deed) -> None:
        self.name = name if ":" in name else f"pathlib:{name}"  #: By which a worker finds it.
        self.deed, self.function = deed, pkgutil.resolve_name(self.name)

    @functools.cached_property
    def signature(self) -> inspect.Signature:
        return inspect.signature(_chmod if self.name == "os:chmod" else self.function)

    @functools.cached_property
    def paths(self) -> tuple[str, ...]:
        """Its parameters that are paths: the source, then the target."""
        paths = tuple(self.signature.parameters)[: 1 + (self.deed in (*WITH_TARGET, Deed.LINK))]
        return paths[::-1] if "symlink_to" in self.name else paths


_NAMES = {
    Deed.TEST: """os.path:exists os.path:lexists os.path:isfile os.path:isdir os.path:islink
        Path.exists Path.is_file Path.is_dir Path.is_symlink""",
    Deed.MEASURE: "os.path:getsize",
    Deed.REMOVE: "os:remove os:unlink os:rmdir shutil:rmtree Path.unlink Path.rmdir",
    Deed.MAKE_FOLDER: "os:mkdir os:makedirs Path.mkdir",
    Deed.OVERWRITE: "Path.write_text Path.write_bytes",
    Deed.UPDATE: "os:chmod Path.chmod Path.touch",
    Deed.OPEN: "builtins:open Path.open",
    Deed.LINK: "os:symlink Path.symlink_to",
    Deed.RENAME: "os:rename os:replace Path.rename Path.replace",
    Deed.MOVE: "shutil:move",
    Deed.COPY: "shutil:copy shutil:copy2",
    Deed.COPY_CONTENT: "shutil:copyfile",
    Deed.COPY_TREE: "shutil:copytree",
}
WITH_TARGET = Deed.RENAME, Deed.MOVE, Deed.COPY, Deed.COPY_CONTENT, Deed.COPY_TREE
#: A call of one of these needs the gate even if it has no arguments.
CALLED_BARE = {"TemporaryDirectory", *re.findall(r"Path\.(\w+)", " ".join(_NAMES.values()))}
CALLED_BARE |= {"mkdtemp", "mkstemp", "NamedTemporaryFile"}


def _chmod(path: Any, mode: int, *, dir_fd: Any = None, follow_symlinks: bool = True) -> None:
    """From Python 3.13, `inspect` cannot read the real one's signature."""


_FOUND = [Row(name, deed) for deed, names in _NAMES.items() for name in names.split()]
#: By the id of the function.
ROWS = {id(row.function): row for row in _FOUND}
#: The same for the names of the functions that run a program to its end.
STARTERS = {
    id(pkgutil.resolve_name(name)): name
    for name in ("os:system", "subprocess:call", "subprocess:check_call", "subprocess:run")
}
