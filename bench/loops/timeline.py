"""Say from a run's trace how many slots were busy in each second."""

import json
from pathlib import Path


def describe(trace: Path, seconds: float) -> str:
    """The trace's clock starts with the master, a little after that of the run's `seconds`."""
    events = [each for each in json.loads(trace.read_text())["traceEvents"] if each["ph"] == "X"]
    spans = [(each["ts"] / 1e6, (each["ts"] + each["dur"]) / 1e6) for each in events]
    first, last = min(start for start, _ in spans), max(end for _, end in spans)
    busy = [
        sum(max(0.0, min(end, second + 1) - max(start, second)) for start, end in spans)
        for second in range(int(seconds) + 1)
    ]
    slots = " ".join(f"{each:.0f}" for each in busy)
    return f"  tasks from {first:.1f} to {last:.1f} s, {sum(busy):.0f} s in all; slots: {slots}"
