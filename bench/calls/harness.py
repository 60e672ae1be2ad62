"""Running a case on two nodes of one slot, and stopping it at its marks.

Both slots are held until the script has made all its calls, so submitting and retiring are apart.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

HERE = Path(__file__).resolve().parent
CASES = sorted({each.stem for each in HERE.glob("cases/*.py")} - {"marks"})
_TESSEL = sys.executable, "-m", "tessel"
_NODES = 2


class Cluster(NamedTuple):
    folder: Path
    variables: dict[str, str]
    roles: dict[int, str]  #: Of its members, by process id.


class Mark(NamedTuple):
    name: str  #: "start", "submitted" or "done".
    script: int  #: Its process id.
    clock: float
    looks: int  #: How many the script has taken at libraries' containers.


@contextlib.contextmanager
def cluster(variables: dict[str, str]) -> Iterator[Cluster]:
    # The work on a path grows with its depth, so TMPDIR must not decide that.
    with tempfile.TemporaryDirectory(prefix="calls-", dir="/tmp") as name:
        folder = Path(name)
        for each in "work", "own":
            (folder / each).mkdir()
        shutil.copytree(HERE / "cases", folder / "cases")
        own = dict.fromkeys(("TMPDIR", "TESSEL_HOME"), str(folder / "own"))
        own |= {"TESSEL_CLUSTER": str(folder / "cluster"), "OMP_NUM_THREADS": "1"}
        merged = os.environ | own | variables

        def tessel(*words: str) -> bytes:
            done = subprocess.run([*_TESSEL, *words], env=merged, check=True, capture_output=True)
            return done.stdout

        try:
            tessel("up", "--nodes", str(_NODES), "--slots", "1")
            status = json.loads(tessel("status", "--json"))
            roles = {each["pid"]: role for role in ("node", "head") for each in status[f"{role}s"]}
            yield Cluster(folder, merged, roles)
        finally:
            tessel("down")


def run(
    place: Cluster,
    case: str,
    calls: int,
    at_mark: Callable[[Mark], None],
    *,
    holds_slots: bool = True,
    is_killed: bool = False,
) -> None:
    """Raise unless its answer is right. One that `is_killed` at its end can be resumed."""
    gate = subprocess.Popen(["sleep", "3600"])
    answers, answering = os.pipe()
    numbers = calls, gate.pid * holds_slots, _NODES, answers
    words = str(place.folder / "cases" / f"{case}.py"), *map(str, numbers)
    script = subprocess.Popen(
        [*_TESSEL, "run", "--quiet", "--report", str(place.folder / "report"), *words],
        cwd=place.folder / "work",
        env=place.variables,
        stdin=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        pass_fds=[answers],
        text=True,
    )
    is_right, others = False, []
    try:
        for line in script.stderr:
            if not line.startswith("@ "):
                others.append(line)
                continue
            _, name, clock, looks = line.split()
            if (is_right := name == "right") and is_killed:
                return
            if name not in ("right", "wrong"):
                at_mark(Mark(name, script.pid, float(clock), int(looks)))
            if name == "submitted":
                gate.kill(), gate.wait()
            os.write(answering, b"!")
        if script.wait() or not is_right:
            raise RuntimeError(f"{case} has failed or is wrong\n{''.join(others)}")
    finally:
        for process in gate, script:
            process.send_signal(signal.SIGKILL), process.wait()
        script.stderr.close(), os.close(answers), os.close(answering)
