"""How a script is to be run."""

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

if TYPE_CHECKING:
    from tessel.net.cluster import Supply


class DryRun(NamedTuple):
    """The files in which it leaves its forecast, and how the undo log was before it."""

    forecast: str
    before: str


class RunOptions(NamedTuple):
    script: Path
    arguments: list[str]
    cluster: Path | None = None  #: None for the embedded one.
    job: str | None = None  #: None for a name made from the script's path and arguments.
    fresh: bool = False
    window: int | None = None
    report: Path | None = None
    sequential: bool = False
    check: bool = False
    trace: Path | None = None
    graph: Path | None = None
    quiet: bool = False
    moved_from: Path | None = None  #: The folder in which the job ran before.
    reuse: bool = False
    old_results: str | None = None  #: See `Wanted.old_results`.
    keep: bool = False  #: A resume undoes nothing.
    kept_paths: Sequence[Path] = ()  #: It undoes all but these.
    undo: bool = False  #: It undoes all, and saves what is in the way.
    keep_going: bool = False  #: See `script.keep_going`.
    dry_run: DryRun | None = None
    has_flags: bool = True  #: False unless this is `tessel run`.
    is_resumable: bool = True  #: False if no later run could have this job's name.
    rehearses: str = ""  #: The title of the job of which this is a run that never commits.
    supply: "Supply | None" = None  #: The embedded cluster's nodes are to come from Slurm.
