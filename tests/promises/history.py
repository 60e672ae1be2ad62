"""The record of a check: folders of files with one JSON event a line, from any machines."""

import contextlib
import json
import math
import time
from pathlib import Path


class History:
    def __init__(self, folder):
        self.folder = Path(folder).absolute()
        self.folder.mkdir(parents=True, exist_ok=True)

    def note(self, kind, **fields):
        """Safe on any thread. The newline comes first, so that a torn line spoils no other."""
        event = {"kind": kind, "time": time.time(), **fields}
        with open(self.folder / "driver.jsonl", "ab", buffering=0) as file:
            file.write(f"\n{json.dumps(event)}".encode())

    def has(self, job, run, kind):
        """Whether a run of a script has logged an event of this kind."""
        return (self.folder / f"{job}-{run}-{kind}.jsonl").exists()

    def age(self, job, run, kind):
        """Return the seconds since it last did."""
        path = self.folder / f"{job}-{run}-{kind}.jsonl"
        return time.time() - path.stat().st_mtime if path.exists() else math.inf


def read_events(*folders):
    """Return the events under the folders. Those of one file stay in order."""
    events = []
    for path in sorted(path for folder in folders for path in Path(folder).rglob("*.jsonl")):
        for line in path.read_bytes().splitlines():
            with contextlib.suppress(ValueError):  # Its writer was killed part-way.
                events.append(json.loads(line))
    return events
