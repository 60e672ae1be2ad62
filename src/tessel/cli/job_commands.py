"""Commands about jobs. With no cluster named, they are about this user's embedded jobs."""

import os
import shlex
import sys
import time
from collections import Counter
from pathlib import Path

from tessel.cli import logbooks, options, tables
from tessel.cli.choosing import JOB_HELP, matching, only_one, running_first
from tessel.cli.options import command, flag, number, option
from tessel.cli.survey import SHORT_ID, JobState, NoHead, all_jobs, ask_any_head, ask_heads, survey
from tessel.launch import embedded
from tessel.launch.plans import launcher_of
from tessel.logbook import storage
from tessel.net.cluster import Cluster
from tessel.protocol.heads import CancelJob, Overview, Survey
from tessel.protocol.sizes import format_size
from tessel.protocol.wording import harmless, plural
from tessel.system import attempt_folders
from tessel.system.errors import ClusterError

_POLL_SECONDS = 0.2
_ANY_USER = flag("--any-user", "allow another user's job")


@command(options.CLUSTER_OR_EMBEDDED, options.JSON)
def jobs(directory: Path | None, json: bool) -> None:
    """List the unfinished jobs, and those whose results `run --reuse` has kept."""
    try:
        found = all_jobs(directory)
    except NoHead:
        if not (runs := logbooks.latest_runs(directory)):
            raise
        found = logbooks.open_jobs(runs)
        print(
            "tessel: no head can list the jobs, so these are your own, from your logbooks; see"
            " `tessel status`",
            file=sys.stderr,
        )
    for job in found:
        logbooks.add_counts(job)
    (tables.show_json if json else tables.show_jobs)(found)
    if directory is None and not json:
        _name_other_clusters()


def _name_other_clusters() -> None:
    others = Counter(job.cluster for job in logbooks.open_jobs(logbooks.latest_runs(None)))
    for cluster in sorted(others.keys() - set(map(os.path.realpath, embedded.folders()))):
        if os.path.exists(cluster):
            count, name = plural(others[cluster], "job"), harmless(shlex.quote(cluster))
            print(f"tessel: for {count} of yours elsewhere, add --cluster {name}", file=sys.stderr)


@command(option("job", metavar="JOB", help=JOB_HELP), options.CLUSTER_OR_EMBEDDED, _ANY_USER)
def cancel(job: str, directory: Path | None, any_user: bool) -> None:
    """Stop a job. What is done is kept, and the same command resumes it."""
    found = only_one(job, running_first(matching(job, all_jobs(directory))))
    _check_owner(found, any_user)
    if found.state == "kept":
        raise ClusterError(
            f"{found.id[:SHORT_ID]} has finished; `tessel discard` frees its results"
        )
    if directory is not None or found.state == "running":
        ask_any_head(Cluster(Path(found.cluster)), CancelJob(found.id, found.epoch, discard=False))
    print(f"Cancelled {found.id[:SHORT_ID]}. `tessel discard` removes its data.")


@command(
    option("names", nargs="*", metavar="JOB", help=JOB_HELP),
    options.CLUSTER_OR_EMBEDDED,
    option("--all", dest="every", action="store_true", help="all your jobs that are not running"),
    _ANY_USER,
)
def discard(names: list[str], directory: Path | None, every: bool, any_user: bool) -> None:
    """Remove stopped or kept jobs and their data. They can no longer be resumed or reused."""
    from tessel import undo
    from tessel.client.link import print_notice
    from tessel.paths.transaction import job_of
    from tessel.undo.earlier import converting
    from tessel.undo.owners import discard_log

    if bool(names) == every:
        raise ClusterError("name the jobs to discard, or give --all")
    unheard = _unheard(Cluster(directory)) if directory else set()
    known = all_jobs(directory)
    doubtful = [job for job in known if job.state == "stopped" and (job.id, job.epoch) in unheard]
    chosen = {job.id: job for job in (only_one(name, matching(name, known)) for name in names)}
    if every:
        own = [job for job in known if job.is_ours]
        chosen = {job.id: job for job in own if job.state != "running" and job not in doubtful}
        for job in filter(doubtful.__contains__, own):
            print(f"Left: {_may_be_alive(job)}")
    for job in chosen.values():  # Every check comes before the first removal.
        _check_owner(job, any_user)
        if job.state == "running":
            raise ClusterError(f"{job.id[:SHORT_ID]} is running; stop it with `tessel cancel`")
        if job in doubtful:
            raise ClusterError(_may_be_alive(job))
    for job in chosen.values():
        if directory is None:
            embedded.discard_stopped(Path(job.cluster))
        else:
            ask_any_head(Cluster(directory), CancelJob(job.id, job.epoch, discard=True))
        storage.discard(job.id)
        if not job.is_foreign and job.state != "unknown":  # A lost one is still to be undone.
            try:
                converting.give_up(job.folder, job.name, job.id, print_notice)
                if job.folder:
                    attempt_folders.remove_all(job.folder, job.id)
                    log, is_cancelled = job_of(job.folder, job.name), job.state == "cancelled"
                    discard_log(log, job.id, print_notice, may_be_running=is_cancelled)
            except undo.Refused as refusal:
                print_notice(f"the undo log of {job.id[:SHORT_ID]} stays: {refusal}")
        size = format_size(job.stored_bytes)
        print(f"Discarded {job.id[:SHORT_ID]} ({size}): {job.short_name}")
    if not chosen and not doubtful:
        print("You have no stopped jobs.")


def _unheard(cluster: Cluster) -> set[tuple[str, int]]:
    """Return the runs that may be alive though no head hears them, once all could have called."""
    while True:
        answers = ask_heads(cluster, Survey(nodes=False)).values()
        overviews = [answer for answer in answers if isinstance(answer, Overview)]
        if not overviews or any(overview.is_settled for overview in overviews):
            views = [view for overview in overviews for view in overview.jobs or []]
            jobs = [view.job for view in views]
            alive = {
                (job.id, job.epoch) for job in jobs if job.runner and job.runner.may_be_alive()
            }
            alive -= {(job.id, job.epoch) for job in jobs if job.has_left}
            return alive | {(view.job.id, view.job.epoch) for view in views if view.is_unheard}
        time.sleep(_POLL_SECONDS)


def _may_be_alive(job: JobState) -> str:
    return (
        f"the script of {job.id[:SHORT_ID]} may be starting, paused or cut off; stop it with"
        " `tessel cancel`"
    )


def _check_owner(job: JobState, any_user: bool) -> None:
    if not (job.is_ours or any_user):
        owner = repr(job.user) if job.user else "an unknown user"
        raise ClusterError(f"{job.id[:SHORT_ID]} belongs to {owner}; add --any-user if you mean it")


@command(
    option(
        "subject",
        nargs="?",
        default="",
        metavar="MEMBER|JOB|TEXT",
        help="one member's log, or the lines that mention a job or hold this text",
    ),
    options.CLUSTER_OR_EMBEDDED,
    number("-n", "--lines", among=range(1, 10**9), default=30, help="of each log (default: 30)"),
)
def logs(subject: str, directory: Path | None, lines: int) -> None:
    """Show the end of the members' logs, or what they say about one job."""
    mention = ""
    if directory is None:
        if not subject:
            raise ClusterError("name a cluster with --cluster, or a job from `tessel jobs`")
        directory = Path(only_one(subject, matching(subject, all_jobs(None), loosely=True)).cluster)
        subject = ""  # All that an embedded cluster does is for its one job.
    cluster = Cluster(directory)
    names = list(cluster.owners_settings().members)
    if cluster.settings().supply:
        names = sorted(file.stem for file in cluster.log_file("slurm").parent.glob("*.log"))
    if subject in names:
        names = [subject]
    elif subject:
        # A job that has ended, or whose heads are down, can still be found by its text.
        found = matching(subject, survey(cluster).jobs)
        mention = only_one(subject, running_first(found)).id[:SHORT_ID] if found else subject
    tails = launcher_of(cluster).logs(names, lines, mention)
    if mention and not any(tails.values()):
        raise ClusterError(f"no member is named {subject!r}, and no log mentions it")
    for name in names:
        for line in tails[name]:
            print(f"{name}: {harmless(line)}")
