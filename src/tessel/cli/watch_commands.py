"""Commands that look into runs. With no cluster named, they are about this user's embedded jobs."""

import getpass
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tessel.cli import options, tables
from tessel.cli.job_commands import all_jobs
from tessel.cli.survey import ClusterState, JobState, survey
from tessel.launch import embedded, processes
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.insight import Insight
from tessel.wire.wording import format_duration, format_rate, harmless

_PICTURES = (".svg", ".png", ".pdf")
_GRAPH_WINDOW = "2MB"  # A large script then soon waits, and hears that it is refused.
_TEXT_COLUMNS = 100


def why(
    job: Annotated[
        str,
        typer.Argument(
            metavar="[JOB]",
            help="Its name, a part of that, or the start of its id. Default: your running job.",
            show_default=False,
        ),
    ] = "",
    directory: options.OptionalDirectory = None,
    json: options.Json = False,
) -> None:
    """Say what holds a job back, by script line, and what to change."""
    found = _choose(job, [state for state, _ in all_jobs(directory)])
    if json:
        print(msgspec.json.format(msgspec.json.encode(found)).decode())
        return
    print(f"{found.id[: tables.SHORT_ID]}  {harmless(found.name)}")
    if found.insight is None:
        print(f"The job is {found.state}: its script is not running. The same command resumes it.")
    else:
        _explain(found, found.insight)


def dashboard(
    directory: options.OptionalDirectory = None,
    host: Annotated[str, typer.Option(help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[int, typer.Option(min=0, max=65535, help="Default: a free one.")] = 0,
    token_file: Annotated[
        Path | None,
        typer.Option(metavar="FILE", help="Keep the token here, so that it outlasts a restart."),
    ] = None,
) -> None:
    """Serve a live web page of jobs and nodes, and Prometheus metrics."""
    from tessel.dashboard.server import serve
    from tessel.dashboard.view import View

    if directory is not None:
        Cluster(directory).settings()  # Refuses a directory that has no cluster.

    def look() -> View:
        state = _survey_embedded() if directory is None else survey(Cluster(directory))
        return msgspec.convert(msgspec.to_builtins(state), View)

    title = "embedded jobs" if directory is None else str(directory.absolute())
    serve(look, title, host, port, token_file)


def graph(
    script: Annotated[Path, typer.Argument(exists=True, dir_okay=False, metavar="SCRIPT")],
    arguments: Annotated[list[str] | None, typer.Argument(metavar="[ARGUMENTS]...")] = None,
    output: Annotated[
        Path | None,
        typer.Option(
            "--output",
            "-o",
            metavar="FILE",
            help="A .dot file, or with Graphviz .svg, .png or .pdf. Default: DOT, printed.",
        ),
    ] = None,
) -> None:
    """Run a small script, and draw its tasks and the versions between them."""
    suffix = output.suffix.lower() if output else ".dot"
    if suffix not in (".dot", *_PICTURES):
        raise ClusterError(f"--output must end in .dot, {', '.join(_PICTURES)}")
    if suffix in _PICTURES and not shutil.which("dot"):
        raise ClusterError(f"a {suffix} file needs Graphviz's `dot`; install it, or ask for .dot")
    if output and not output.parent.is_dir():
        raise ClusterError(f"there is no folder {output.parent}")
    drawing, status = _run_for_graph([str(script), *(arguments or [])])
    if drawing and suffix in _PICTURES:
        command = ["dot", f"-T{suffix[1:]}", f"-o{output}"]
        status = subprocess.run(command, input=drawing, check=False).returncode or status
    elif drawing and output:
        output.write_bytes(drawing)
    else:
        sys.stdout.buffer.write(drawing)
    raise typer.Exit(status)


def _run_for_graph(command: list[str]) -> tuple[bytes, int]:
    """Return the script's graph and exit status. It gets a cluster of its own, to leave no job."""
    with tempfile.TemporaryDirectory(prefix="tessel-", ignore_cleanup_errors=True) as folder:
        file = Path(folder, "graph.dot")
        run = ["run", "--graph", str(file), "--window", _GRAPH_WINDOW, "--", *command]
        status = subprocess.call(
            [sys.executable, "-P", "-m", "tessel", *run],
            env=os.environ | {"TESSEL_HOME": folder, "TESSEL_CLUSTER": ""},
            stdout=sys.stderr,
        )
        return file.read_bytes() if file.exists() else b"", status


def _choose(text: str, jobs: list[JobState]) -> JobState:
    matches = (
        [job for job in jobs if job.name == text and text]
        or [job for job in jobs if job.id.startswith(text.lower())]
        or [job for job in jobs if os.path.normpath(text) in job.name]
    )
    matches = [job for job in matches if job.user == getpass.getuser()] or matches
    matches = [job for job in matches if job.state == "running"] or matches
    if len(matches) != 1:
        how_many = "more than one" if matches else "no"
        which = f"matches {text!r}" if text else "was found"
        raise ClusterError(f"{how_many} unfinished job {which}; see `tessel jobs`")
    return matches[0]


def _explain(job: JobState, insight: Insight) -> None:
    ideal = min(insight.ideal_seconds / insight.seconds, 1) if insight.seconds else 0
    failed = f", {job.failed:,} failed" if job.failed else ""
    print(
        f"After {format_duration(insight.seconds)}: {job.done:,} of {job.submitted:,} tasks"
        f" done{failed}, {format_rate(insight.rate)}, {insight.busy_slots} of {insight.slots}"
        f" slots in use, {ideal:.0%} of ideal speed."
    )
    if not insight.slots and not insight.limits:
        print("\nIt has only just started.")
    elif not insight.limits:
        print("\nNothing holds it back but the number of slots. More nodes would make it faster.")
    for limit in insight.limits:
        print(f"\n{limit.recent:.0%} of the slots' time lately, {limit.overall:.0%} overall")
        if limit.site:
            print(f"  {harmless(limit.site)}")
        if limit.source:
            print(f"    {harmless(limit.source)}")
        for label, text in ("Why: ", limit.problem + "."), ("Try: ", limit.remedy):
            wrapper = textwrap.TextWrapper(_TEXT_COLUMNS, f"  {label}", " " * (2 + len(label)))
            print(wrapper.fill(harmless(text)))


def _survey_embedded() -> ClusterState:
    """Return all running embedded clusters as one."""
    whole = ClusterState([], [], [job for job, _ in all_jobs(None)], knows_jobs=True)
    for cluster in map(Cluster, embedded.folders()):
        if processes.is_running(cluster, embedded.HEAD):
            state = survey(cluster)
            for node in state.nodes:
                node.name = f"{cluster.path.name[-tables.SHORT_ID :]}/{node.name}"
            whole.nodes += state.nodes
    return whole
