"""`tessel run`."""

import argparse
import os
from pathlib import Path
from typing import NoReturn

from tessel.wire.sizes import parse_size

SUMMARY = "Run a script. After a crash or Ctrl-C, the same command resumes it."


def run_script(words: list[str]) -> NoReturn:
    parser = _parser()
    given = parser.parse_args(words)
    command = given.command[1:] if given.command[:1] == ["--"] else given.command
    if not command:
        parser.error("name the script to run")
    if not os.path.exists(command[0]):
        parser.error(f"there is no script {command[0]}")
    if given.trace and (given.sequential or given.check):
        parser.error("--trace shows a parallel run, so it cannot go with --sequential or --check")

    from tessel.script.options import RunOptions
    from tessel.script.runner import run

    run(
        RunOptions(
            script=Path(command[0]),
            arguments=command[1:],
            cluster=given.cluster,
            job=given.job,
            fresh=given.fresh,
            window=given.window,
            report=given.report,
            sequential=given.sequential,
            check=given.check,
            trace=given.trace,
            graph=given.graph,
            quiet=given.quiet,
        )
    )


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        "tessel run", "%(prog)s [OPTIONS] SCRIPT [ARGUMENTS...]", SUMMARY, allow_abbrev=False
    )
    add = parser.add_argument
    add("command", nargs=argparse.REMAINDER, metavar="SCRIPT", help="the script and its arguments")
    add(
        "--cluster",
        type=Path,
        metavar="DIR",
        default=os.environ.get("TESSEL_CLUSTER") or None,
        help="the cluster's directory (default: $TESSEL_CLUSTER, or else an embedded cluster)",
    )
    add("--job", metavar="NAME", help="the job's name (default: from the script and arguments)")
    add("--fresh", action="store_true", help="discard an unfinished job of this name")
    add("--window", type=_size, metavar="SIZE", help="cap the graph's memory, such as 64MB")
    add("--report", type=Path, metavar="FILE", help="write the run's figures here, as JSON")
    add("--trace", type=Path, metavar="FILE", help="write a timeline here, for Chrome or Perfetto")
    add("--graph", type=Path, help=argparse.SUPPRESS)  # For `tessel graph`.
    add("--quiet", action="store_true", help="show no progress (or set TESSEL_PROGRESS=off)")
    add("--sequential", action="store_true", help="run line by line in one process")
    add("--check", action="store_true", help="also report wrong declarations and missing syncs")
    return parser


def _size(text: str) -> int:
    try:
        size = parse_size(text)
    except ValueError as error:
        raise argparse.ArgumentTypeError(str(error)) from None
    if not size:
        raise argparse.ArgumentTypeError("it must be above 0")
    return size
