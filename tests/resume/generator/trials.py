"""Runs a plan's script with its stops, and judges the last run against an uninterrupted oracle."""

import gzip
import os
import re
import shlex
import shutil
import signal
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from dataclasses import dataclass, replace

from tests.support.commands import TIMEOUT_SECONDS
from tests.support.scripts import EMBEDDED, ORACLE, PYTHON, Runner, read_files, write_files
from tests.support.stores import await_seals

# Runs the script's cells as a kernel does, until one fails.
KERNEL = """
import sys, IPython
shell = IPython.InteractiveShell.instance()
sys.exit(not all(shell.run_cell(cell).success for cell in open(sys.argv[1]).read().split("# %%")))
"""
OLD_FILES = ("a", "b", "data/x", "data/y", "inbox/1", "inbox/2", "inbox/3")


@dataclass(frozen=True)
class Verdict:
    word: str  #: right; refused, with a clear message; crashed; or wrong, with status 0.
    detail: str = ""
    report: dict | None = None


class Trial:
    def __init__(self, plan, root, cluster):
        self.plan, self.root = plan, root
        self.work, self.control = root / "work", root / "control"
        self.script, self.argument, self.forcing = "# %%\n".join(plan.cells), 0, 1
        self.env = {"TESSEL_HOME": str(root / "home"), "TESSEL_SLOTS": "1"}
        self.env |= {"IPYTHONDIR": str(root / "home/ipython")}
        self.oracle, self.history = ORACLE, []
        if plan.way == "notebook":
            words = (sys.executable, "-c", KERNEL)
            self.oracle = Runner(words, ORACLE.env)
            self.runner = Runner(words, {"JPY_SESSION_NAME": str(self.work / "study.ipynb")})
        else:
            self.runner = {"cluster": cluster.runner, "embedded": EMBEDDED, "python": PYTHON}[
                plan.way
            ]
        self.is_named = False

    def run(self):
        self._set_up()
        for stop in self.plan.stops:
            if verdict := self._run_until(stop):
                return verdict
            self._change(stop.then)
            if stop.then == "argument" and not self.is_named and (verdict := self._run_other_job()):
                return verdict
        with self._start(self.runner) as running:
            outcome = running.finish()
        return self._failure(outcome) if outcome.status else self._judge(outcome)

    def _set_up(self):
        files = {name: f"{name}\nline\n" for name in OLD_FILES} | {"large": bytes(200_000)}
        files |= {f"packed/{n}.gz": gzip.compress(b"x" * (n + 1)) for n in range(3)}
        write_files(self.work, files | {"forcing": str(self.forcing), "../script.py": self.script})
        if not self.control.exists():
            self.control.mkdir()
            (self.root / "switch").touch()
        with closing(sqlite3.connect(self.work / "old.db")) as database:
            database.executescript("create table t(v); insert into t values(0)")

    def _start(self, runner):
        return runner.start(self.work, "../script.py", args=[self.argument], env=self.env)

    def _run_until(self, stop):
        """Return a verdict if the run ends before its stop."""
        (self.control / f"{'raise' if stop.how == 'raise' else 'signal'}{stop.step}").touch()
        watched = [*self.work.rglob("*"), self.work] if stop.how == "undo" else []
        before, deadline = _change_times(watched), time.monotonic() + TIMEOUT_SECONDS
        with self._start(self.runner) as running:
            while stop.how != "raise" and running.process.poll() is None:
                assert time.monotonic() < deadline, f"It never came to {stop}: {running}"
                if _change_times(watched) != before or (self.control / "reached").exists():
                    time.sleep(0 if watched else stop.delay)
                    os.killpg(running.pid, signal.SIGINT if stop.how == "interrupt" else 9)
                    break
                time.sleep(0.0003)
            status = running.wait()
            has_stopped = (self.control / "reached").exists() or "stop here" in running.stderr
            if not has_stopped and status != -signal.SIGKILL:
                return self._failure(running.finish())
            self.history.append(f"{stop}: status {status}\n{running.stderr}")
        shutil.rmtree(self.control)
        self.control.mkdir()

    def _change(self, what):
        match what:
            case "home":  # As on another machine.
                self.env["TESSEL_HOME"] += "-other"
            case "script":
                self.script = self.script.replace("FACTOR = ", "FACTOR = 1 + ")
                write_files(self.root, {"script.py": self.script})
            case "argument":
                self.argument += 1
            case "input":
                self.forcing += 1
                write_files(self.work, {"forcing": str(self.forcing)})
            case "switch":  # The script only tests for it, and it is not in the job's folder.
                switch = self.root / "switch"
                switch.unlink() if switch.exists() else switch.touch()
            case "query":
                self._query()
            case "member":  # It has other files, and finishes.
                outcome = self._run_between({"MEMBER": "2"})
                assert outcome.status == 0, self._told(outcome)
            case "analysis":  # It reads one of the stopped run's files, and then fails.
                files = (path for path in self.work.rglob("*") if path.is_file())
                (self.root / "analysis").write_text(str(max(files, key=os.path.getmtime)))
                self._run_between({})
                (self.root / "analysis").unlink()

    def _run_other_job(self):
        """It goes on from the files, as Python would. Or it asks, and its advice is taken."""
        await_seals(self.work)
        subprocess.run(["cp", "-a", self.work, left := self.root / "left"], check=True)
        outcome = self._run_between({})
        if advice := re.search(r"add (--job .*)\. To go on", outcome.stderr):
            words = *self.runner.words, *shlex.split(advice[1])
            self.runner, self.is_named = replace(self.runner, words=words), True
            return None
        got = outcome.stdout, contents(self.work)
        self.work.rename(self.root / "actual")
        left.rename(self.work)
        with self._start(self.oracle) as running:
            expected = running.finish()
        error = expected.stderr.splitlines()[-1] if expected.status else ""
        is_same = got == (expected.stdout, contents(self.work)) and error in outcome.stderr
        if is_same and outcome.status == expected.status:
            return Verdict("right", report=outcome.report)
        return Verdict("wrong", f"As another job, it should give {expected}\n{self._told(outcome)}")

    def _query(self):
        """A person comes after the watcher, which seals a run as soon as that has gone."""
        await_seals(self.work)
        for path in self.work.glob("*.db"):
            with closing(sqlite3.connect(path)) as database:
                database.execute("select * from sqlite_master")

    def _run_between(self, env):
        options = {"args": [self.argument], "env": self.env | env}
        with self.runner.start(self.work, "../script.py", **options) as running:
            outcome = running.finish()
        self.history.append(f"Between runs, with {env}: {outcome}")
        return outcome

    def _failure(self, outcome):
        is_clear = "tessel: " in outcome.stderr and "Traceback" not in outcome.stderr
        return Verdict("refused" if is_clear else "crashed", self._told(outcome))

    def _judge(self, outcome):
        """Run the oracle at the same path, from the first files and with every edit."""
        got = contents(self.work)
        self.work.rename(self.root / "actual")
        self._set_up()
        with self._start(self.oracle) as running:
            expected = running.finish()
        assert expected.status == 0, str(expected)
        wanted = contents(self.work)
        faults = [
            f"{name} is {got.get(name)!r:.200}, not {wanted.get(name)!r:.200}"
            for name in sorted(wanted | got)
            if wanted.get(name) != got.get(name)
        ]
        if outcome.stdout != expected.stdout:
            faults.append(f"It should print:\n{expected.stdout}")
        if faults:
            return Verdict("wrong", "\n".join([*faults, self._told(outcome)]))
        return Verdict("right", report=outcome.report)

    def _told(self, last):
        return "\n".join([self.plan.way, self.plan.cells[1], *self.history, str(last)])


def _change_times(paths):
    try:
        return [os.lstat(path).st_ctime_ns for path in paths]
    except FileNotFoundError:
        return None


def contents(folder):
    """Like `read_files`, but without the bytes that differ between any two runs."""
    files = read_files(folder)
    parts = sorted(
        files.pop(name) for name in list(files) if name.startswith("set/") and files[name][1]
    )
    files |= {f"set/{number}": part for number, part in enumerate(parts)}
    for name, (mode, content) in files.items():
        try:
            if name.endswith(".gz"):
                files[name] = mode, gzip.decompress(content)
            elif name.endswith(".db"):
                with closing(sqlite3.connect(f"file:{folder / name}?immutable=1", uri=True)) as db:
                    files[name] = mode, list(db.iterdump())
        except (EOFError, gzip.BadGzipFile, sqlite3.DatabaseError):
            pass  # It was cut off, and its bytes stand for it.
    return files
