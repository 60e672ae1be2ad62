"""Run a script under the oracle, and write what each task call cost and where the loops stood.

PYTHONPATH=tests/oracle:SCRIPTS python record.py CALLS.json SCRIPT --scale 0 ...
"""

import json
import resource
import runpy
import sys
import time
from pathlib import Path
from unittest.mock import patch

import standin

import tessel

calls = []
full_seconds = standin.full_seconds


def cpu_seconds():
    children = resource.getrusage(resource.RUSAGE_CHILDREN)
    return time.process_time() + children.ru_utime + children.ru_stime


def noted_seconds(*key):
    seconds = full_seconds(*key)
    calls[-1]["sleep"] += seconds
    return seconds


def timed_task(function):
    def call(*args, **kwargs):
        loops = {name: one for name, one in sys._getframe(1).f_globals.items() if type(one) is int}
        calls.append({"task": function.__name__, "loops": loops, "sleep": 0.0})
        wall, cpu = time.perf_counter(), cpu_seconds()
        result = function(*args, **kwargs)
        # The lesser, so that a busy machine does not slow the ideal and flatter the share.
        calls[-1]["work"] = min(time.perf_counter() - wall, cpu_seconds() - cpu)
        return result

    return call


if __name__ == "__main__":
    _, output, *sys.argv = sys.argv
    with (
        patch.object(tessel, "task", timed_task),
        patch.object(standin, "full_seconds", noted_seconds),
    ):
        runpy.run_path(sys.argv[0], run_name="__main__")
    Path(output).write_text(json.dumps(calls))
