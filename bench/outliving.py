"""How much running work a lost master costs.

    python -m bench.outliving --cluster DIR --tasks 8 [--fault pause] [--shape chains]

It fills the slots with tasks, kills the script and its master or pauses both, and runs on to the
end. A task says when it began, so one that began after the fault is one that started twice.
"""

import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import psutil

SCRIPT = """
import json, sys, time
from pathlib import Path
import numpy as np
import tessel
from tessel import ReadFile, ReadWrite, WriteFile

shape, count, seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])

def work(seconds):
    began = time.time()
    time.sleep(seconds)
    return began

@tessel.task
def plain(member):
    return work(seconds)

@tessel.task
def step(state: ReadWrite[np.ndarray], member, number):
    state[number] = work(seconds if number == 50 else 0)

@tessel.task
def model(forcing: ReadFile, history: WriteFile):
    Path(history).write_bytes(Path(forcing).read_bytes() * 1000)
    return work(seconds)

if shape == "chains":  # The short steps are fused with the long one.
    states = [np.zeros(100_000) for _ in range(count)]
    for number in range(100):
        for member, state in enumerate(states):
            step(state, member, number)
    starts = [state[50] for state in tessel.sync(states)]
elif shape == "files":
    starts = tessel.sync([model("forcing", f"history{n}") for n in range(count)])
    tessel.barrier()
    assert all(Path(f"history{n}").stat().st_size == 2_000_000 for n in range(count))
else:
    starts = tessel.sync([plain(member) for member in range(count)])
print(json.dumps(starts))
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--tasks", type=int, default=8, help="no more than there are slots")
    parser.add_argument("--seconds", type=float, default=40, help="of a task")
    parser.add_argument("--fault", choices=["kill", "pause"], default="kill")
    parser.add_argument("--shape", choices=["plain", "chains", "files"], default="plain")
    parser.add_argument("--python", default=sys.executable, help="of the release to measure")
    given = parser.parse_args()
    words = [given.python, "-m", "tessel", "run", "--cluster", str(given.cluster.absolute())]
    words += ["script.py", given.shape, str(given.tasks), str(given.seconds)]
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "script.py").write_text(SCRIPT)
        Path(folder, "forcing").write_bytes(bytes(2000))
        run, began = subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE), time.time()
        time.sleep(given.seconds * (0.75 if given.fault == "kill" else 0.25))
        script, struck = psutil.Process(run.pid), time.time()
        both = [script, *script.children()]
        for process in both:
            process.send_signal(signal.SIGKILL if given.fault == "kill" else signal.SIGSTOP)
        if given.fault == "kill":
            run.communicate()
            run = subprocess.Popen(words, cwd=folder, stdout=subprocess.PIPE)
        else:
            time.sleep(given.seconds / 2)
            for process in both:
                process.resume()
        starts, wall = json.loads(run.communicate()[0]), time.time() - began
    assert run.returncode == 0 and len(starts) == given.tasks
    twice = sum(start > struck for start in starts)
    print(f"{given.shape}, {given.fault}: {wall:.1f} s; {twice} of {given.tasks} started twice")


if __name__ == "__main__":
    main()
