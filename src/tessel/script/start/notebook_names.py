"""A notebook's job is named by its path. While it is open, it follows a rename of that file."""

import functools
import itertools
import os
import sys
from contextlib import suppress
from pathlib import Path

from tessel import undo
from tessel.launch import embedded
from tessel.paths.transaction import job_of
from tessel.system.renames import identity_of


def own_path() -> str | None:
    """A kernel that another notebook has started, as by papermill, inherits that one's."""
    path = os.environ.get("JPY_SESSION_NAME")
    with suppress(OSError, KeyError):
        inherited = Path(f"/proc/{os.environ['JPY_PARENT_PID']}/environ").read_bytes()
        if os.fsencode(f"JPY_SESSION_NAME={path}") in inherited.split(b"\0"):
            return None
    return path


@functools.cache
def job_name(path: str) -> str:
    name = path
    with undo.paused(), suppress(OSError):
        if note := _note_of(Path(path)):
            taken = set(map(_open_job_of, Path(path).parent.glob("*.ipynb")))
            names = itertools.chain([path], (f"{path} ({n})" for n in itertools.count(2)))
            name = _open_job_of(Path(path)) or next(each for each in names if each not in taken)
            embedded.home().mkdir(0o700, parents=True, exist_ok=True)
            note.parent.mkdir(0o700, exist_ok=True)
            note.write_bytes(os.fsencode(name))
        elif not Path(path).exists() and any(Path(path).parent.glob("*.ipynb")):
            # It has been renamed, and the next notebook may have its name. Restarts keep the file.
            name += "".join(f" ({Path(word).stem})" for word in sys.argv if word.endswith(".json"))
    return name


def _note_of(file: Path) -> Path | None:
    identity = identity_of(str(file))
    return embedded.home() / "notebooks" / identity if identity else None


def _open_job_of(file: Path) -> str:
    name = os.fsdecode(note.read_bytes()) if (note := _note_of(file)) and note.exists() else ""
    return name if name and undo.is_open(job_of(os.getcwd(), name)) else ""
