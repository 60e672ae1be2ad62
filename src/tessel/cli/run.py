"""`tessel run`."""

import os
import sys
from argparse import SUPPRESS, ArgumentTypeError
from pathlib import Path
from typing import Any

from tessel.cli import options
from tessel.cli.options import command, flag, option


def _json_output(text: str) -> Path:
    """Find out now, and not hours later, whether a file can be written, and may be.

    In `tessel run --trace study.py settings.json` the trace's name is missing.
    """
    import tempfile

    path = Path(text)
    try:
        with path.open("ab") if path.exists() else tempfile.TemporaryFile(dir=path.parent):
            pass
    except OSError as error:
        raise ArgumentTypeError(f"cannot write {path}: {error.strerror}") from None
    if path.is_file() and path.suffix.lower() == ".py":
        raise ArgumentTypeError(f"this would overwrite {path}; name a file such as out.json")
    return path.absolute()


def _with_slurm_options(words: list[str]) -> list[str]:
    """The word after `--slurm` is its value, though it begins with a dash."""
    for at, word in enumerate(words[:-1]):
        if word == "--slurm":
            return [*words[:at], f"--slurm={words[at + 1]}", *words[at + 2 :]]
        if os.path.isfile(word) and words[at - 1 : at] not in (["--report"], ["--trace"]):
            break  # It is the script.
    return words


def _with_kept_paths(words: list[str]) -> list[str]:
    """The word after `--keep` is a path to keep, unless it is the script or another option."""
    end = next((at for at, word in enumerate(words) if word.endswith(".py")), 0)
    own: list[str] = []
    for word in words[:end]:
        if own[-1:] == ["--keep"] and not word.startswith("-"):
            own[-1] = f"--keep-path={word}"
        else:
            own.append(word.replace("=", "-path=", 1) if word.startswith("--keep=") else word)
    return own + words[end:]


@command(
    options.SCRIPT,
    options.cluster("an embedded cluster"),
    option("--slurm", metavar='"OPTIONS"', help="get nodes as needed, with these sbatch options"),
    options.number("--max-nodes", among=range(1, 10_001), help="the most that --slurm asks for"),
    flag("--detach", "go on in the background, and after you log out"),
    option("--job", metavar="NAME", help="the job's name (default: the script and its arguments)"),
    option("--moved-from", type=Path, metavar="FOLDER", help="resume here a job that ran there"),
    flag("--fresh", "discard an unfinished job of this name, or what --reuse would use"),
    flag("--keep", "resume from the files as they are; `--keep PATH` undoes all but that path"),
    option("--keep-path", dest="kept_paths", action="append", default=[], type=Path, help=SUPPRESS),
    flag("--undo", "resume from the job's first files, and save your changes that are in the way"),
    flag("--keep-going", "after a failure, finish the calls that do not depend on it"),
    flag("--reuse", "keep the results, and skip the calls that an earlier such run has done"),
    flag("--dry-run", "say which calls would run, and why; the script runs, and is then undone"),
    option(
        "--old-results",
        choices=["take", "redo"],
        help="take the results of a release whose answers have been mended since, or run again",
    ),
    options.size("--window", "cap unfinished calls (default: 1/4 of memory, up to 1500MB)"),
    option("--report", type=_json_output, metavar="FILE", help="write the run's figures, as JSON"),
    option("--trace", type=_json_output, metavar="FILE", help="write a timeline, for Perfetto"),
    option("--graph", type=Path, help=SUPPRESS),  # For `tessel graph`.
    flag("--quiet", "show no progress (or set TESSEL_PROGRESS=off)"),
    flag("--sequential", "run line by line in one process"),
    flag("--check", "also report wrong declarations and missing syncs"),
    usage=options.SCRIPT_USAGE,
    respell=lambda words: _with_kept_paths(_with_slurm_options(words)),
)
def run(
    script: list[str],
    directory: Path | None,
    slurm: str | None,
    max_nodes: int | None,
    detach: bool,
    **given: Any,
) -> None:
    """Run a script. After a crash or Ctrl-C, the same command resumes it."""
    if is_dry := given.pop("dry_run"):
        if slurm is not None or detach:
            sys.exit("tessel: --dry-run runs here and now, and cannot go with --slurm or --detach")
        for name in filter(
            given.get, ("sequential", "check", "fresh", "moved_from", "report", "trace")
        ):
            sys.exit(
                f"tessel: --dry-run changes nothing, and cannot go with --{name.replace('_', '-')}"
            )
    if given["trace"] and (given["sequential"] or given["check"]):
        sys.exit("tessel: --trace shows a parallel run, and cannot go with --sequential or --check")
    if given["reuse"] and (given["sequential"] or given["check"]):
        sys.exit("tessel: --sequential and --check run every call, and cannot go with --reuse")
    if given["keep_going"] and (given["sequential"] or given["check"]):
        sys.exit("tessel: --sequential and --check store no call, and cannot go with --keep-going")
    if given["keep"] and given["undo"]:
        sys.exit("tessel: --keep undoes nothing, and cannot go with --undo; `--keep PATH` can")
    if given["fresh"] and (given["undo"] or given["kept_paths"]):
        sys.exit("tessel: --fresh undoes nothing, and cannot go with --undo or `--keep PATH`")
    if (slurm is None) != (max_nodes is None):
        sys.exit('tessel: --slurm and --max-nodes go together: --slurm "-t 60" --max-nodes 4')
    if slurm is not None and (given["sequential"] or given["check"]):
        sys.exit("tessel: --sequential and --check run on this machine, and cannot go with --slurm")
    if slurm is not None and directory:
        sys.exit(
            "tessel: --slurm gives the job nodes of its own, so leave out --cluster and unset"
            " TESSEL_CLUSTER. To choose where its data goes, set TESSEL_HOME"
        )
    if slurm is not None and max_nodes:
        from tessel.launch.demand import requests

        given["supply"] = requests.parse(slurm, max_nodes)
    if detach:
        from tessel.cli.detach import start_detached

        sys.exit(start_detached(script))

    from tessel.client.options import RunOptions
    from tessel.script.start import runner

    chosen = RunOptions(Path(script[0]), script[1:], directory, **given)
    if is_dry:
        from tessel.cli.forecasts import show_forecast

        show_forecast(chosen)
    else:
        runner.run(chosen)
