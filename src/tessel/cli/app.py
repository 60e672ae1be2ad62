"""The list of commands."""

import sys
from collections.abc import Callable

import typer

from tessel.cli import cluster_commands, job_commands, member_commands, watch_commands
from tessel.cli.run import SUMMARY
from tessel.wire.cluster import ClusterError
from tessel.wire.heads import Fenced

_COMMANDS: dict[str, list[Callable[..., None]]] = {
    "Jobs": [job_commands.jobs, job_commands.logs, job_commands.cancel, job_commands.discard],
    "Watching": [watch_commands.why, watch_commands.dashboard],
    "Clusters": [
        cluster_commands.up,
        cluster_commands.status,
        cluster_commands.down,
        cluster_commands.drain,
        cluster_commands.recover,
    ],
    "For other launchers": [member_commands.init, member_commands.head, member_commands.node],
}


def run_app() -> None:
    app = typer.Typer(
        name="tessel",
        help="Run a sequential Python script across a cluster, with the line-by-line result.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    # `tessel.cli.main` has already dealt with `run`. It is here to be listed in the help.
    app.command("run", help=SUMMARY, rich_help_panel="Jobs")(lambda: None)
    # What follows the script's name is for the script.
    as_for_run = {"allow_interspersed_args": False}
    app.command(rich_help_panel="Watching", context_settings=as_for_run)(watch_commands.graph)
    for panel, commands in _COMMANDS.items():
        for command in commands:
            app.command(rich_help_panel=panel)(command)
    try:
        app()
    except (ClusterError, Fenced, OSError) as error:
        sys.exit(f"tessel: {error}")
