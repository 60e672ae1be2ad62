"""`tessel why`."""

import textwrap
from pathlib import Path

from tessel.cli import options, tables
from tessel.cli.choosing import JOB_HELP, matching, only_one, running_first
from tessel.cli.options import command, option
from tessel.cli.survey import SHORT_ID, JobState, all_jobs
from tessel.protocol.insight import Insight, Limit
from tessel.protocol.wording import format_duration, format_rate, harmless
from tessel.system.errors import ClusterError

_TEXT_COLUMNS = 100


@command(
    option("job", nargs="?", default="", metavar="JOB", help=f"{JOB_HELP} (default: all yours)"),
    options.CLUSTER_OR_EMBEDDED,
    options.JSON,
)
def why(job: str, directory: Path | None, json: bool) -> None:
    """Say what holds a job back, by script line, and what to change."""
    found = running_first(matching(job, all_jobs(directory), loosely=True))
    if not found and not job:
        raise ClusterError("no job is running")
    if json:
        tables.show_json(only_one(job, found))
    else:
        print("\n\n".join(map(_explain, found or [only_one(job, found)])))


def _explain(job: JobState) -> str:
    lines = [f"{job.id[:SHORT_ID]}  {job.short_name}"]
    if job.state == "kept":
        return f"{lines[0]}\nThe job has finished. Its results are kept for `tessel run --reuse`."
    if (insight := job.insight) is None:
        lines += [
            f"The job is {job.state}: its script is not running. The same command resumes it."
        ]
        return "\n".join(lines)
    ideal = min(insight.ideal_seconds / insight.seconds, 1) if insight.seconds else 0
    failed = f", {job.failed:,} failed" if job.failed else ""
    lines.append(
        f"After {format_duration(insight.seconds)}: {job.done:,} of {job.submitted:,} tasks"
        f" done{failed}, {format_rate(insight.rate)}, {insight.busy_slots:,} of {insight.slots:,}"
        f" slots in use, {ideal:.0%} of ideal speed."
    )
    for limit in insight.limits:
        lines += ["", *_describe(limit)]
    if not insight.limits:
        lines += ["", _without_limits(job, insight)]
    return "\n".join(lines)


def _without_limits(job: JobState, insight: Insight) -> str:
    if not insight.slots:
        return "It has only just started."
    if not job.running:
        return "It has no tasks to run just now."
    return "Nothing holds it back but the number of slots. More nodes would make it faster."


def _describe(limit: Limit) -> list[str]:
    whose = "the cluster's" if limit.cause == "fair_share" else "the slots'"
    lines = [f"{limit.recent:.0%} of {whose} time lately, {limit.overall:.0%} overall"]
    if limit.ahead > limit.recent:
        lines = [f"{limit.ahead:.0%} of the time left, since a chain will outlast the other tasks"]
    if limit.cause == "held_logs":
        lines = ["Room on the nodes' disks"]
    if limit.site:
        lines.append(f"  {harmless(limit.site)}")
    if limit.source:
        lines.append(f"    {harmless(limit.source)}")
    for label, text in ("Why: ", limit.problem + "."), ("Try: ", limit.remedy):
        wrapper = textwrap.TextWrapper(_TEXT_COLUMNS, f"  {label}", " " * (2 + len(label)))
        lines.append(wrapper.fill(harmless(text)))
    return lines
