"""Cuts the power of one machine that runs a script on an embedded cluster, often as the job ends.

Each job adds a block of random lines to a file. A run that is cut off just as it ends may have
finished its job, and the next must then say so. There is one whole block for each finished job,
and no line that any run has printed may be missing.
"""

import argparse
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from tessel.net.cluster import write_durably
from tests.promises.drives import FILE_SYSTEMS, Drives
from tests.promises.faults.power import halt
from tests.promises.jobs import SCRIPTS
from tests.promises.network import PrivateNetwork
from tests.promises.testbed import await_recovery
from tests.support.commands import TIMEOUT_SECONDS

LINES = 4


class Laptop:
    def __init__(self, folder, file_system):
        self._network = PrivateNetwork(folder / "network")
        self._address, self._prefix = self._network.add_machine()
        self._drives = Drives(folder / "images", file_system)
        self._folder, self._disk = folder, folder / "disk"
        self._work = self._disk / "work"

    def try_jobs(self, draw, runs):
        """On a new disk, make runs that may be cut off, and then one that is not."""
        drive = self._drives.mount(self._disk, 2**30)
        try:
            self._try_on(drive, draw, runs)
        finally:
            halt(lambda: self._network.processes([self._address]))
            drive.remove()

    def _try_on(self, drive, draw, runs):
        self._work.mkdir()
        write_durably(self._work / "rounds.py", (SCRIPTS / "rounds.py").read_bytes())
        write_durably(self._work / "notes.txt", b"")
        subprocess.run(["sync", "--file-system", self._disk], check=True)
        printed, finished, status = set(), 0, None
        for is_last in [False] * runs + [True]:
            was_cut = status == -signal.SIGKILL
            status, lines = self._run(None if is_last else draw)
            if status > 0:
                told = (self._folder / "err").read_text().rpartition("== a run")[2]
                assert was_cut and "was stopped as it ended" in told, "It stopped by itself"
                finished += 1
                status, lines = self._run(None, TESSEL_RESUME="fresh")
                assert status == 0, "It stopped again"
            drive.cut_power(draw)
            printed.update(lines)
            finished += status == 0
            if status == 0:
                self._check(printed, lines, finished)

    def _run(self, draw, **env):
        env |= {"TESSEL_HOME": f"{self._disk}/home", "TESSEL_SLOTS": "2"}
        out, err = self._folder / "out", self._folder / "err"
        with open(out, "w") as stdout, open(err, "a") as stderr:
            print("== a run", file=stderr, flush=True)
            script = subprocess.Popen(
                [*self._prefix, sys.executable, "rounds.py"],
                cwd=self._work,
                env=os.environ | env,
                stdout=stdout,
                stderr=stderr,
            )
        # Cut a moment after a chosen line. Starting up takes the longest.
        line = draw.choice([0, 1, 2, 3, LINES, LINES, LINES]) if draw else LINES + 1
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while script.poll() is None and out.read_text().count("\n") < line:
            assert time.monotonic() < deadline, f"The script hangs: {err.read_text()[-3000:]}"
            time.sleep(0.001)
        if draw:
            time.sleep(draw.uniform(0.1, 1) if line == 0 else 0.3 * draw.random() ** 3)
        halt(lambda: self._network.processes([self._address]))
        await_recovery(lambda: script.poll() is not None, "the script to end")
        assert script.returncode in (0, 1, -9), f"It stopped by itself: {err.read_text()[-3000:]}"
        return script.returncode, out.read_text().split("\n")[:-1]

    def _check(self, printed, last_block, finished):
        files = {
            str(path.relative_to(self._work)): path.read_text() if path.exists() else "a dead link"
            for path in self._work.rglob("*")
            if not path.is_dir() and path.suffix != ".py"
        }
        notes = files.pop("notes.txt").splitlines()
        blocks = len(notes) // LINES
        assert [line[0] for line in notes] == list("0123") * blocks, f"Torn blocks: {notes}"
        assert blocks == finished, f"{blocks} blocks, not {finished}"
        assert printed <= set(notes), f"Printed, and then lost: {printed - set(notes)}"
        assert notes[-LINES:] == last_block, f"{notes} does not end with {last_block}"
        names = "copy{}.txt", "folder{}/copy.txt"
        wanted = {name.format(line[0]): f"{line}\n" for line in last_block for name in names}
        assert files == wanted, f"The files are {files}"


def main():
    parser = argparse.ArgumentParser("python -m tests.promises.laptop", description=__doc__)
    parser.add_argument("--seeds", type=int, default=20, help="each has five cuts")
    parser.add_argument("--first", type=int, default=0, help="the first seed")
    parser.add_argument("--power", choices=FILE_SYSTEMS, default="ext4")
    given = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="promises-"))
    laptop, broken = Laptop(folder, given.power), 0
    for seed in range(given.first, given.first + given.seeds):
        try:
            laptop.try_jobs(random.Random(seed), runs=4)
        except AssertionError as violation:
            broken += 1
            print(f"BROKEN seed {seed}: {violation}\n{(folder / 'err').read_text()}", flush=True)
        (folder / "err").unlink()
    print(f"{broken} of {given.seeds} seeds broken")
    subprocess.run(["umount", "--lazy", folder / "images", folder / "network/1"], check=True)
    shutil.rmtree(folder)
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
