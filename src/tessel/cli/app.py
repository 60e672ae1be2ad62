"""Every command's options."""

import sys
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tessel.cli import run as run_command
from tessel.cli import tables
from tessel.cli.survey import survey
from tessel.cli.up import bring_up
from tessel.launch import processes
from tessel.launch.resources import usable_cores, usable_memory
from tessel.wire.cluster import LOOPBACK, Cluster, ClusterError, HeadPlan, NodePlan, Settings

app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)
Directory = Annotated[Path, typer.Option("--cluster", envvar="TESSEL_CLUSTER")]


@app.command(help=run_command.SUMMARY)
def run() -> None:
    pass


@app.command()
def up(directory: Directory, nodes: int | None = None, slots: int | None = None) -> None:
    """Start a cluster."""
    cluster = Cluster(directory)
    if not cluster.exists():
        count = nodes or 2
        slots = slots or max(1, usable_cores() // count)
        memory = usable_memory() // count
        plans = [NodePlan(f"node{i}", LOOPBACK, slots, memory) for i in range(count)]
        cluster.save(Settings(heads=[HeadPlan("head0")], nodes=plans))
    bring_up(cluster)


@app.command()
def down(directory: Directory) -> None:
    """Stop a cluster."""
    processes.stop(Cluster(directory))


@app.command()
def status(directory: Directory, json: bool = False) -> None:
    """Show jobs and members."""
    state = survey(Cluster(directory))
    if json:
        print(msgspec.json.format(msgspec.json.encode(state)).decode())
        return
    tables.show_heads(state.heads)
    tables.show_nodes(state.nodes)
    tables.show_jobs(state.jobs)


def run_app() -> None:
    try:
        app()
    except (ClusterError, OSError) as error:
        sys.exit(f"tessel: {error}")
