"""Where the seconds of a one-task script go, on a cluster that is up and on an embedded one.

python -m bench.calls.startup [MODULE...]
"""

import itertools
import statistics
import subprocess
import sys
import time
from pathlib import Path

from bench.calls import harness

_SCRIPT = """
import os, time
import tessel
times = [time.time()]
import {}
times.append(time.time())
@tessel.task
def one():
    return 1
result = one()
times.append(time.time())
assert tessel.sync(result) == 1
os.write(2, f"\\n@ {{' '.join(map(str, times))}} {{time.time()}}\\n".encode())
"""
_STAGES = "import tessel", "other imports", "first call", "its result", "end"


def _run(folder: Path, variables: dict[str, str]) -> list[float]:
    began, words = time.time(), (sys.executable, "one.py")
    done = subprocess.run(words, cwd=folder, env=variables, check=True, capture_output=True)
    marks = done.stderr.partition(b"\n@ ")[2].splitlines()[0].split()
    times = began, *map(float, marks), time.time()
    return [after - before for before, after in itertools.pairwise(times)]


def main() -> None:
    with harness.cluster({}) as place:
        folder = place.folder / "work"
        (folder / "one.py").write_text(_SCRIPT.format(", ".join(sys.argv[1:]) or "numpy"))
        alone = {name: value for name, value in place.variables.items() if name != "TESSEL_CLUSTER"}
        for name, variables in ("cluster", place.variables), ("embedded", alone):
            runs = [_run(folder, variables) for _ in range(4)][1:]
            medians = map(statistics.median, zip(*runs, strict=True))
            parts = ", ".join(f"{a} {b:.2f}" for a, b in zip(_STAGES, medians, strict=True))
            print(f"{name}: {parts}; all {statistics.median(map(sum, runs)):.2f} s")


if __name__ == "__main__":
    main()
