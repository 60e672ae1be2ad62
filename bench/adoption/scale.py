"""Time loops that wait on a large cluster, check their answers, and measure the script's memory.

The share is max(work / slots, longest member) over the wall time, start-up included. Memory is the
peak for the script, its scouts and its master: proportional set sizes, and page tables.
"""

import argparse
import contextlib
import json
import re
import sys
import threading
from pathlib import Path

import psutil

from bench.clusters import BenchmarkFailed
from bench.realistic import runs

SCRIPT = Path(__file__).with_name("ensembles.py")
TESSEL = Path(sys.executable).with_name("tessel")
SHAPES = "printed", "files", "steps", "legs"
_LOOK_SECONDS = 10
_SIZES = re.compile(r"^(?:Pss|VmPTE):\s+(\d+) kB", re.MULTILINE)


def main():
    parser = argparse.ArgumentParser("python -m bench.adoption.scale", description=__doc__)
    add = parser.add_argument
    add("shapes", nargs="*", metavar="SHAPE", help=f"of {', '.join(SHAPES)} (default: all)")
    add("--slots", type=int, required=True, help="in all")
    add("--cluster", type=runs.absolute, help="a running one (default: start one here)")
    add("--waves", type=int, default=18, help="calls for each slot (default: 18)")
    add("--seconds", type=float, default=10, help="of a typical task (default: 10)")
    add("--patience", type=float, default=2, help="stop a run at so many times the ideal")
    add("--stderr", action="store_true", help="show each run's standard error and counts")
    given = parser.parse_args()
    if unknown := set(given.shapes) - set(SHAPES):
        parser.error(f"there is no shape {unknown.pop()}")
    own = contextlib.nullcontext(given.cluster) if given.cluster else None
    with own or runs.cluster_of(TESSEL, given.slots) as cluster:
        are_right = [_time(shape, cluster, given) for shape in given.shapes or SHAPES]
    return not all(are_right)


def _time(shape, cluster, given):
    words = [SCRIPT, shape, str(given.waves * given.slots), str(given.seconds)]
    with runs.empty_folder() as folder:
        variables = {"PYTHONPATH": str(runs.ORACLE), "BAR_PAUSE": "0"}
        right = runs.run_in([sys.executable, *words], folder, variables, None)
    work, path = map(float, right.stderr.split()[-3::2])
    ideal = max(work / given.slots, path)
    print(f"{shape}: ideal {ideal:.1f} s, {right.answer.stdout.splitlines()[-1]}", flush=True)
    with runs.empty_folder() as folder, _Memory(report := folder.with_name("report")) as memory:
        command = [TESSEL, "run", "--cluster", cluster, "--report", report, *words]
        try:
            run = runs.run_in(command, folder, {"TESSEL_AHEAD": "1"}, given.patience * ideal)
            run.answer.check(right.answer)
        except BenchmarkFailed as error:
            print(folder.with_name("stderr").read_text()[-1500:] * given.stderr, end="")
            print(f"{shape}: FAILED: {error}; {memory}", flush=True)
            return False
        counts = json.loads(report.read_text())
    print(f"{run.stderr}{counts}\n" * given.stderr, end="")
    adopted, attempts = (counts.get(f"ahead: {each}", 0) for each in ("adopted", "attempts"))
    print(
        f"{shape}: right, {run.seconds:.1f} s, share {ideal / run.seconds:.3f}, {adopted} of"
        f" {attempts} attempts adopted by {counts['submitted']} calls, {memory}",
        flush=True,
    )
    return True


class _Memory(threading.Thread):
    """Watches the processes that have a word in their command, and their children."""

    def __init__(self, word):
        super().__init__(daemon=True)
        self._word, self._has_ended = str(word), threading.Event()
        self._bytes = self._processes = 0

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        self._has_ended.set()

    def __str__(self):
        return f"{self._bytes / 1e9:.2f} GB in {self._processes} processes"

    def run(self):
        while not self._has_ended.wait(_LOOK_SECONDS):
            everyone = [each.info for each in psutil.process_iter(["pid", "ppid", "cmdline"])]
            pids = {each["pid"] for each in everyone if self._word in (each["cmdline"] or ())}
            pids |= {each["pid"] for each in everyone if each["ppid"] in pids}
            self._bytes = max(self._bytes, sum(map(_bytes_of, pids)))
            self._processes = max(self._processes, len(pids))


def _bytes_of(pid):
    with contextlib.suppress(OSError):
        text = "".join(
            Path(f"/proc/{pid}", name).read_text() for name in ("smaps_rollup", "status")
        )
        return 1024 * sum(map(int, _SIZES.findall(text)))
    return 0


if __name__ == "__main__":
    sys.exit(main())
