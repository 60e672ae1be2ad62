"""`tessel how`."""

import linecache
import os
import sys
from argparse import SUPPRESS
from importlib.util import find_spec
from pathlib import Path

from tessel.cli import logbooks, options, tables
from tessel.cli.logbooks import short
from tessel.cli.options import command, option
from tessel.logbook import storage, stories
from tessel.logbook.ancestry import origin_of
from tessel.logbook.entries import Run
from tessel.logbook.stories import Story
from tessel.protocol.wording import harmless, plural, some_of
from tessel.system.errors import ClusterError

_MOST_CALLS, _MOST_IN_CRATE, _MOST_INPUTS = 3, 1000, 20


@command(
    option("path", type=Path, metavar="PATH", help="a file or folder that a job has written"),
    option("--all", dest="every", action="store_true", help="list every call and input"),
    option("--crate", type=Path, metavar="NEW", help="also write an RO-Crate: a folder, or a .zip"),
    option("--cluster", dest="_", help=SUPPRESS),  # A path needs none.
    options.JSON,
)
def how(path: Path, every: bool, crate: Path | None, json: bool, _: object) -> None:
    """Show the calls, code and inputs that made a file."""
    if not path.exists():
        raise ClusterError(f"there is nothing at {path}")
    if crate and os.path.lexists(crate):
        raise ClusterError(f"{crate} exists; name a new folder or .zip file")
    if crate and crate.resolve().is_relative_to(path.resolve()):
        raise ClusterError(f"the crate holds a copy of {path}, so put it elsewhere")
    if crate and not find_spec("rocrate"):
        raise ClusterError("--crate needs the rocrate package: `pip install rocrate`")
    if (origin := origin_of(real := bytes(path.resolve()))) is None:
        raise ClusterError(f"no run in {storage.folder()} wrote {path}, or it has moved since")
    most = sys.maxsize if every else _MOST_IN_CRATE if crate else _MOST_CALLS
    story = stories.tell(real, origin, most)
    if json:
        tables.show_json(story)
    else:
        _show(story, origin.run, every)
    if crate and (story.is_changed or story.is_touched or not story.is_whole):
        raise ClusterError(f"no crate is written, since that is not the whole story of {path}")
    if crate:
        from tessel.logbook import crates  # Its library is optional.

        crates.write(story, path.resolve(), crate)


def _show(story: Story, run: Run, every: bool) -> None:
    name, most = short(story.path, run), None if every else _MOST_INPUTS
    print(logbooks.heading(run))
    if story.is_changed:
        print(f"{name} has changed since. This is how that run made it.")
    elif story.is_touched:
        print(f"{name} may have been replaced since. This is how that run made it.")
    if story.by_script:
        who = short(story.script_line, run) or "the script or its programs"
        print(f"{name} was written by {who}. It may rest on any of the calls below.")
    elif story.part_of:
        print(f"{name} is part of {short(story.part_of, run)}, which these calls wrote.")
    if not story.is_whole:
        print("The logbook lacks some of the calls or inputs.")
    print("\nCalls, from the last line back:" if story.steps else "\nNo calls.")
    for step in story.steps:
        calls = step.calls if every else step.calls[-_MOST_CALLS:]
        print(f"  {short(step.site, run)}: {plural(step.count, 'call')}")
        for call in ["..."] * (step.count > len(calls)) + calls:
            print(f"    {harmless(call)}")
    print("\nFiles that they read:" if story.inputs else "\nThey read no other file.")
    for path, line in list(story.inputs.items())[:most]:
        note = f" (written by {short(line, run)})" if line else _fate(path, story.ended)
        print(f"  {short(path, run)}{note}")
    if most and len(story.inputs) > most:
        print(f"  and {len(story.inputs) - most:,} more")
    if others := [short(path, run) for path in story.other_inputs]:
        print(f"The script, or other calls, also read {some_of(others, most or len(others))}.")
    print("\nCode:")
    for path, text in story.code.items():
        is_edited = (
            os.path.isfile(path) and "".join(linecache.getlines(path)).rstrip() != text.rstrip()
        )
        print(f"  {short(path, run)}{' (edited since; --json has its text)' * is_edited}")


def _fate(path: str, ended: float) -> str:
    if not os.path.exists(path):
        return " (now gone)"
    if os.path.getmtime(path) > ended:
        return " (changed since)"
    return " (may have been replaced since)" * (os.path.getctime(path) > ended)
