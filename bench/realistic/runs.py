"""Run one script under the oracle, Tessel or a peer, each time in an empty folder."""

import hashlib
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from itertools import zip_longest
from pathlib import Path
from typing import Any

import psutil

from bench.clusters import BenchmarkFailed
from bench.peers.run import SANDBOX
from bench.realistic.table import SCRIPTS

ORACLE = SCRIPTS.parents[2] / "tests" / "oracle"
RECORD = SCRIPTS.with_name("record.py")
ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}  # As a task gets.
SANDBOX_FILE = "resolv.conf"
SLOTS_PER_NODE = 8


class OutOfTime(BenchmarkFailed):
    """The run was stopped at the time limit."""


@dataclass(frozen=True)
class Answer:
    stdout: str
    files: dict[str, str]  # The digest of each file, and "folder" for each folder.

    def check(self, right: "Answer") -> None:
        for line, expected in zip_longest(self.stdout.split("\n"), right.stdout.split("\n")):
            if line != expected:
                raise BenchmarkFailed(f"WRONG ANSWER: printed {line!r}, not {expected!r}")
        if wrong := sorted({name for name, _ in self.files.items() ^ right.files.items()}):
            raise BenchmarkFailed(f"WRONG ANSWER: {len(wrong)} paths differ: {wrong[:5]}")


@dataclass(frozen=True)
class Run:
    answer: Answer
    seconds: float
    stderr: str = ""


def line_by_line(script: str, words: list[str], kept: Path | None) -> tuple[Answer, list[Any]]:
    """Return the right answer and the task calls. The folder `kept` saves them for next time."""
    sources = [path.read_bytes() for path in sorted(SCRIPTS.glob("*.*"))]
    key = hashlib.sha256(repr([sources, script, words, sys.version]).encode()).hexdigest()
    with empty_folder() as folder:
        saved = (kept or folder.parent) / f"{script}-{key[:16]}.json"
        if not saved.exists():
            calls = folder.with_name("calls.json")
            command = [sys.executable, RECORD, calls, SCRIPTS / f"{script}.py", *words, "--scale=0"]
            run = run_in(command, folder, {"PYTHONPATH": f"{ORACLE}:{SCRIPTS}"}, None)
            saved.parent.mkdir(parents=True, exist_ok=True)
            saved.write_text(json.dumps([asdict(run.answer), json.loads(calls.read_text())]))
        answer, recorded = json.loads(saved.read_text())
    return Answer(**answer), recorded


def on_tessel(
    tessel: Path, cluster: Path, script: str, words: list[str], limit: float, edit: str = ""
) -> Run:
    """With `edit`, run under --reuse, and first with that as one more of the script's options."""
    with empty_folder() as folder:
        job = folder.parent.name
        command = [tessel, "run", "--cluster", cluster, "--job", job, "--quiet"]
        command += [*["--reuse"] * bool(edit), SCRIPTS / f"{script}.py", *words]
        try:
            if edit:
                print(f"  first run: {run_in([*command, edit], folder, {}, limit).seconds:.2f} s")
                shutil.rmtree(folder)
                folder.mkdir()
            return run_in(command, folder, {}, limit)
        except BenchmarkFailed:
            subprocess.run([tessel, "cancel", "--cluster", cluster, job], capture_output=True)
            raise


def on_pool(slots: int, script: str, words: list[str], limit: float) -> Run:
    with empty_folder() as folder:
        command = [sys.executable, SCRIPTS / f"{script}_pool.py", *words]
        return run_in(command, folder, {"SLOTS": str(slots)}, limit)


def on_dask(slots: int, script: str, words: list[str], limit: float) -> Run:
    """Run in the peers' namespaces. As for Tessel, starting the cluster is not timed."""
    if "PEERS_VENVS" not in os.environ:
        raise BenchmarkFailed("set PEERS_VENVS to the directory that holds the venv `dask`")
    python = Path(os.environ["PEERS_VENVS"]).resolve() / "dask" / "bin" / "python"
    with empty_folder() as folder:
        command = [*SANDBOX, python, SCRIPTS / f"{script}_dask.py", *words]
        private = {"SLOTS": str(slots), "HOME": str(folder.parent), "TMPDIR": str(folder.parent)}
        answer = run_in(command, folder, private, limit).answer
        del answer.files[SANDBOX_FILE]
        (seconds,) = re.findall(r"running cluster: (\S+)", folder.with_name("stderr").read_text())
        return Run(answer, float(seconds))


def absolute(text: str) -> Path:
    return Path(text).absolute()


@contextmanager
def cluster_of(tessel: Path, slots: int) -> Iterator[Path]:
    nodes = max(2, slots // SLOTS_PER_NODE)
    if slots % nodes:
        raise BenchmarkFailed(f"--slots {slots} does not divide among {nodes} nodes")
    with tempfile.TemporaryDirectory(prefix="realistic-") as scratch:
        cluster = Path(scratch, "cluster")
        shape = [f"--nodes={nodes}", f"--slots={slots // nodes}"]
        try:
            up = [tessel, "up", "--cluster", cluster, *shape]
            subprocess.run(up, stdout=subprocess.DEVNULL, check=True)
            yield cluster
        finally:
            subprocess.run([tessel, "down", "--cluster", cluster], stdout=subprocess.DEVNULL)


@contextmanager
def empty_folder() -> Iterator[Path]:
    """The undo log of a script that was killed may still be growing beside it."""
    with tempfile.TemporaryDirectory(prefix="realistic-", ignore_cleanup_errors=True) as scratch:
        folder = Path(scratch, "work")
        folder.mkdir()
        yield folder


def run_in(command: list[Any], folder: Path, variables: dict[str, str], limit: float | None) -> Run:
    stdout, stderr = folder.with_name("stdout"), folder.with_name("stderr")
    environment = os.environ | ONE_THREAD | variables
    with stdout.open("w") as out, stderr.open("w") as err:
        begin = time.perf_counter()
        process = subprocess.Popen(command, cwd=folder, env=environment, stdout=out, stderr=err)
        try:
            status = process.wait(limit)
        except subprocess.TimeoutExpired:
            _kill(process)
            lines = stdout.read_text().count("\n")
            raise OutOfTime(f"stopped after {limit:g} s, with {lines} lines printed") from None
        seconds = time.perf_counter() - begin
    if status:
        raise BenchmarkFailed(f"exit status {status}\n{stderr.read_text()[-3000:]}")
    files = {str(path.relative_to(folder)): _digest(path) for path in folder.rglob("*")}
    return Run(Answer(stdout.read_text(), files), seconds, stderr.read_text())


def _kill(process: subprocess.Popen[bytes]) -> None:
    children = psutil.Process(process.pid).children(recursive=True)
    process.kill()
    process.wait()
    for child in children:
        with suppress(psutil.NoSuchProcess):
            child.kill()


def _digest(path: Path) -> str:
    return "folder" if path.is_dir() else hashlib.sha256(path.read_bytes()).hexdigest()
