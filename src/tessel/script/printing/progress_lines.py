"""The words of the progress line and the closing summary."""

import os

from tessel.protocol.insight import Limit, Snapshot
from tessel.protocol.wording import format_duration, format_rate
from tessel.usercode import advice

_NOTABLE_SHARE, _NOTABLE_SHARE_OF_TRIALS = 0.25, 0.1


def describe(snapshot: Snapshot) -> str:
    """Return the state of a run in one line, with what matters most at the front."""
    insight = snapshot.insight
    parts = [f"{snapshot.done:,}/{snapshot.submitted:,} done"]
    if snapshot.failed:
        parts.append(f"{snapshot.failed:,} failed")
    if snapshot.ahead:
        parts.append(f"{snapshot.ahead:,} run ahead")
    if insight.activity == "window":
        parts.append("window full")
    parts += [f"{snapshot.running:,} running", f"{snapshot.waiting:,} waiting"]
    if snapshot.trials:
        parts.append(f"{snapshot.trials:,} on trial")
    if insight.rate:
        parts.append(format_rate(insight.rate))
    if (insight.seconds_left or 0) >= 1:  # A sync in a loop always has less, which says nothing.
        more = "+" if insight.may_take_longer else ""
        parts.append(f"{format_duration(insight.seconds_left or 0)}{more} left")
    return ", ".join(parts)


def summarize(snapshot: Snapshot, seconds: float) -> list[str]:
    insight = snapshot.insight
    counts = f"{snapshot.done:,} of {snapshot.submitted:,} tasks done"
    if snapshot.skipped:
        counts += f" ({snapshot.skipped:,} by earlier runs)"
    if snapshot.failed:
        counts += f", {snapshot.failed:,} failed,"
    lines = [
        f"{counts} in {format_duration(seconds)}:"
        f" {min(insight.ideal_seconds / seconds, 1):.0%} of ideal speed on {insight.slots} slots"
    ]
    worst = max(insight.limits, key=lambda limit: limit.overall, default=None)
    trials = [limit for limit in insight.limits if limit.cause == "trials"]
    if worst and worst.overall >= _NOTABLE_SHARE and not (_is_wait(worst) or worst in trials):
        lines.append(_name(worst))
    if sum(limit.overall for limit in trials) > _NOTABLE_SHARE_OF_TRIALS:
        lines += [*map(_name, trials), trials[0].remedy[0].lower() + trials[0].remedy[1:-1]]
    return lines + name_waits(snapshot)


def name_waits(snapshot: Snapshot) -> list[str]:
    """Return advice for the lines whose waits have cost much, and that have not had any."""
    waits = filter(_is_wait, snapshot.insight.limits)
    costly = [limit for limit in waits if limit.overall >= _NOTABLE_SHARE]
    lines = [
        f"{_name(limit)}. {limit.remedy}"
        for limit in costly
        if advice.is_news(limit.site, advice.Advice(limit.problem, limit.remedy))
    ]
    if costly and (why := advice.why_no_scouts) and advice.is_news("", advice.Advice(why, "")):
        lines.append(f"loops that wait run one turn at a time, with no scout: {why}")
    return lines


def _is_wait(limit: Limit) -> bool:
    return limit.cause == "sync_in_loop"


def _name(limit: Limit) -> str:
    place = f"{os.path.basename(limit.site)}: " if limit.site else ""
    return f"{place}{limit.problem} ({limit.overall:.0%} of the slots' time)"
