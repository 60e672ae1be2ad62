"""The words of the progress line and the closing summary."""

import os

from tessel.wire.insight import Snapshot
from tessel.wire.wording import format_duration, format_rate

_NOTABLE_SHARE = 0.25


def describe(snapshot: Snapshot) -> str:
    """Return the state of a run in one line, with what matters most at the front."""
    insight = snapshot.insight
    parts = [f"{snapshot.done:,}/{snapshot.submitted:,} done"]
    if snapshot.failed:
        parts.append(f"{snapshot.failed:,} failed")
    if insight.activity == "window":
        parts.append("window full")
    parts += [f"{snapshot.running:,} running", f"{snapshot.waiting:,} waiting"]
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
    if worst is not None and worst.overall >= _NOTABLE_SHARE:
        place = f"{os.path.basename(worst.site)}: " if worst.site else ""
        lines.append(f"{place}{worst.problem} ({worst.overall:.0%} of the slots' time)")
    return lines
