"""What every workload shares: its settings, a warm cluster, a clock and a way to report.

A workload's one argument is a JSON object of settings. Its standard output is its answer, which
must equal the sequential run's. Its figures go to standard error, on lines that start with "@ ".
"""

import hashlib
import json
import os
import platform
import sys
import time

import tessel

WARM_UP_SECONDS = 120
SLICE_SECONDS = 0.002


@tessel.task
def identify_worker():
    time.sleep(0.05)
    return platform.node(), os.getpid()


class Run:
    """Each setting is an attribute. In the sequential run, `seconds` is 0 and `warm_up` false."""

    def __init__(self):
        vars(self).update(json.loads(sys.argv[1]))
        self.figures = {}

    def start(self):
        """Start the clock, once every slot's worker has run a task."""
        workers, deadline = set(), time.monotonic() + WARM_UP_SECONDS
        while self.warm_up and len(workers) < self.slots:
            if time.monotonic() > deadline:
                sys.exit(f"only {len(workers)} of {self.slots} workers ran a task")
            workers.update(tessel.sync([identify_worker() for _ in range(4 * self.slots)]))
        announce("started")
        self._began = time.perf_counter()

    def elapsed(self):
        return time.perf_counter() - self._began

    def stop(self):
        """Stop the clock, and return the seconds on it."""
        self.figures["wall_s"] = self.elapsed()
        return self.figures["wall_s"]

    def rate(self, tasks, task_seconds=0, critical_path=0):
        """Record tasks a second and, for tasks that sleep, the share of ideal speed."""
        wall = self.figures["wall_s"]
        self.figures["tasks_per_s"] = tasks / wall
        if task_seconds:
            ideal = max(task_seconds / self.slots, critical_path)
            self.figures["efficiency_pct"] = 100 * ideal / wall

    def finish(self, answer, **figures):
        """Print a digest of `answer`, which is JSON data and arrays, and report the figures."""
        text = json.dumps(answer, default=_array_digest)
        print(hashlib.sha256(text.encode()).hexdigest())
        announce("finished", self.figures | figures)
        sys.stdin.read()  # The harness holds this open when it means to kill the job unfinished.


def announce(event, figures=None):
    print("\n@", event, json.dumps(figures or {}), file=sys.stderr, flush=True)


def pause(seconds, sliced=False):
    """Stand in for computation. Even `time.sleep(0)` would take 50 microseconds.

    A sliced pause, like computation, gets no further while its process is stopped.
    """
    if sliced:
        while seconds > 0:
            began = time.perf_counter()
            time.sleep(min(seconds, SLICE_SECONDS))
            seconds -= min(time.perf_counter() - began, 2 * SLICE_SECONDS)
    elif seconds:
        time.sleep(seconds)


def _array_digest(array):
    return hashlib.sha256(array.tobytes()).hexdigest()
