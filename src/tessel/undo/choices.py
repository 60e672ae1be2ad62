"""What the user can choose on a resume, and the refusal that asks for a choice."""

from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

Notify = Callable[[str], object]
AS_THEY_ARE = "To go on from the files as they are, add --keep"
_MOST_NAMED = 3


class Refused(RuntimeError):
    """The run must not go on. The text says why, and what to do."""


@dataclass(frozen=True)
class Choice:
    keep: bool = False  #: Go on from the files as they are.
    kept_paths: Sequence[str] = ()  #: Keep these paths only.
    undo: bool = False  #: Undo without asking, and save whatever is in the way.
    fresh: bool = False  #: Give the job up, and begin another from the files as they are.
    moved_from: str | None = None  #: Where the working directory was.
    asks: bool = True  #: False when nothing is to run, so that the files need not fit together.
    is_presumed: bool = False  #: `keep` was not the user's choice. See `analyses`.
    is_kernel: bool = False  #: A notebook's run is work of its own, whatever it has looked for.
    dry_run: str = ""  #: If this is one, the file for `dry_runs.remember`.


def named(paths: Collection[str]) -> str:
    """Return the first few of some paths, for a message."""
    more = f" and {len(paths) - _MOST_NAMED:,} more" if len(paths) > _MOST_NAMED else ""
    return ", ".join(sorted(paths)[:_MOST_NAMED]) + more
