"""Commands about jobs. With no cluster named, they are about this user's embedded jobs."""

import getpass
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tessel.cli import options, tables
from tessel.cli.survey import JobState, ask_any_head, survey
from tessel.launch import embedded, processes
from tessel.launch.plans import launcher_of
from tessel.wire.cluster import Cluster, ClusterError
from tessel.wire.heads import CancelJob
from tessel.wire.wording import harmless

Job = Annotated[str, typer.Argument(metavar="JOB", help="Its name, or the start of its id.")]
AnyUser = Annotated[bool, typer.Option("--any-user", help="Allow another user's job.")]


def jobs(directory: options.OptionalDirectory = None, json: options.Json = False) -> None:
    """List the unfinished jobs."""
    found = [job for job, _ in all_jobs(directory)]
    if json:
        print(msgspec.json.format(msgspec.json.encode(found)).decode())
    else:
        tables.show_jobs(found)


def cancel(
    job: Job, directory: options.OptionalDirectory = None, any_user: AnyUser = False
) -> None:
    """Stop a job. What is done is kept, and the same command resumes it."""
    found, cluster = _own_job(job, directory, any_user)
    if directory is not None or found.state == "running":
        ask_any_head(cluster, CancelJob(found.id, found.epoch, discard=False))
    print(f"Cancelled {found.id[: tables.SHORT_ID]}. `tessel discard` removes its data.")


def discard(
    job: Job, directory: options.OptionalDirectory = None, any_user: AnyUser = False
) -> None:
    """Remove a job that is not running, and all its data. It can no longer be resumed."""
    found, cluster = _own_job(job, directory, any_user)
    if found.state == "running":
        raise ClusterError("the job is running; stop it first with `tessel cancel`")
    if directory is None:
        embedded.discard_stopped(cluster.path)
    else:
        ask_any_head(cluster, CancelJob(found.id, found.epoch, discard=True))
    print(f"Discarded {found.id[: tables.SHORT_ID]}.")


def logs(
    subject: Annotated[
        str | None, typer.Argument(metavar="[MEMBER|JOB]", help="Default: every member.")
    ] = None,
    directory: options.OptionalDirectory = None,
    lines: Annotated[int, typer.Option("--lines", "-n", min=1, help="For each member.")] = 30,
) -> None:
    """Show the end of the members' logs, or what they say about one job."""
    mention = ""
    if directory is not None:
        cluster = Cluster(directory)
    elif subject is not None:
        cluster = _own_job(subject, None, any_user=True)[1]
    else:
        raise ClusterError("name a cluster with --cluster, or a job from `tessel jobs`")
    names = list(cluster.settings().members)
    if subject in names:
        names = [subject]
    elif subject is not None and directory is not None:
        mention = _own_job(subject, directory, any_user=True)[0].id[: tables.SHORT_ID]
    found = launcher_of(cluster).logs(names, lines, mention)
    for name in names:
        for line in found[name]:
            print(f"{name}: {harmless(line)}")


def _own_job(text: str, directory: Path | None, any_user: bool) -> tuple[JobState, Cluster]:
    known, user = all_jobs(directory), getpass.getuser()
    matches = [(job, cluster) for job, cluster in known if job.name == text] or [
        (job, cluster) for job, cluster in known if text and job.id.startswith(text.lower())
    ]
    matches = [(job, cluster) for job, cluster in matches if job.user == user] or matches
    if len(matches) != 1:
        how_many = "more than one" if matches else "no"
        raise ClusterError(f"{how_many} unfinished job matches {text!r}; see `tessel jobs`")
    if matches[0][0].user != user and not any_user:
        owner = matches[0][0].user or "an unknown user"
        raise ClusterError(f"that job belongs to {owner!r}; add --any-user if you mean it")
    return matches[0]


def all_jobs(directory: Path | None) -> list[tuple[JobState, Cluster]]:
    if directory is None:
        return [(job, Cluster(path)) for path in embedded.folders() for job in _embedded(path)]
    cluster = Cluster(directory)
    state = survey(cluster)
    if not state.knows_jobs:
        reasons = "; ".join(f"{head.name}: {head.problem}" for head in state.heads)
        raise ClusterError(f"no head can list the jobs ({reasons})")
    return [(job, cluster) for job in state.jobs]


def _embedded(path: Path) -> list[JobState]:
    cluster = Cluster(path)
    if processes.is_running(cluster, embedded.HEAD):
        return survey(cluster).jobs
    name, since = embedded.describe(path)
    return [JobState(path.name.rpartition("-")[2], name, getpass.getuser(), "stopped", 0, since)]
