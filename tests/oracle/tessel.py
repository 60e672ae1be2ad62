"""Tessel's script API with no runtime behind it: every call runs where it stands.

    PYTHONPATH=tests/oracle python script.py

What a script prints and leaves on disk with this module is the right answer. The module must
never import from the real package, or the tests would compare Tessel with itself.
"""

import contextlib
import copy
import tempfile
from pathlib import Path
from typing import Annotated, TypeVar

_Value = TypeVar("_Value")

# Modes say what a task does to an argument. Line by line, nothing needs to know.
Read = Write = ReadWrite = Accumulate = Annotated[_Value, "object mode"]
ReadFile = WriteFile = ReadWriteFile = Annotated[Path, "file mode"]
ReadDir = WriteDir = ReadWriteDir = Annotated[Path, "directory mode"]

# Removed when the interpreter exits, as scratch data is when a job ends.
_scratch_space = tempfile.TemporaryDirectory(prefix="tessel-oracle-")


def task(function=None, /, **_options):
    """Leave the function as it is, with or without options."""
    if function is None:
        return task
    with contextlib.suppress(AttributeError, TypeError):  # A built-in takes no attributes.
        function.options = lambda **_options: function
    return function


def mpirun(ranks):
    """All ranks run on this machine."""
    return ["mpirun", "--oversubscribe", "--bind-to", "none", "-n", str(ranks)]


def checkpoint():
    pass


def sync(value):
    """Every value is already up to date."""
    return value


def barrier():
    """Every task has already finished."""


def map(function, *iterables):
    """Make the calls one after another, and list their values."""
    return [function(*arguments) for arguments in zip(*iterables, strict=False)]


def put(value):
    """Return a snapshot, which later changes to `value` do not reach."""
    return copy.deepcopy(value)


def untracked(path):
    """No path is watched."""
    return path


def scratch(name="data"):
    """Return a path called `name` at which nothing exists yet."""
    return Path(tempfile.mkdtemp(dir=_scratch_space.name), name)
