"""Plays the users: runs scripts, and runs the same command again whenever one stops.

A job's thread acts only while it holds the job's lock, so a fault can take the lock to keep a
script down. A job that the history shows as unfinished is picked up, so this may lose power too.
"""

import itertools
import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

from tessel.net.cluster import write_durably
from tessel.system.durable import sync_path
from tests.promises.folders import describe_files, glimpse
from tests.promises.history import read_events
from tests.promises.judge import ORACLE_RUN
from tests.promises.ledgers import Heads, LedgerWatch
from tests.promises.scripts.marks import pack
from tests.support.commands import wait_until
from tests.support.scripts import ONE_THREAD, ORACLE

SCRIPTS = Path(__file__).with_name("scripts")
TESSEL = [sys.executable, "-m", "tessel"]
WINDOWS = [8_000, 30_000, 200_000, 768_000_000]
_WEIGHTS = "rings", "undeclared", "pending", "bulk", "members", "loops", "inside"
_ARGUMENTS = "seed", "calls", *_WEIGHTS
_LOST = re.compile(r"lost node (\w+);")
_MOST_UNPROVOKED_STOPS = 3
_POLL_SECONDS = 0.05
_LEDGER_SECONDS = 1.0
_DRIVE_BYTES = 2**29


class Run:
    """One start of a job's script."""

    def __init__(self, job, number, words, env):
        self.job, self.number = job, number
        self.harm = ""  #: What a fault did to it that excuses a stop.
        self._stem = job.history.folder / f"{job.name}-{number}"
        env = env | {
            "TESSEL_HOME": str(job.tessel_home),
            "PROMISES_HISTORY": str(job.history.folder),
            "PROMISES_JOB": job.name,
            "PROMISES_RUN": str(number),
            "TESSEL_IGNORE_ENV": "PROMISES_RUN",
            "PROMISES_NONCES": job.plan["nonces"],
        }
        self.folder = job.folder
        self._losses, self._listened_at = 0, time.time()
        with open(f"{self._stem}.out", "wb") as out, open(f"{self._stem}.err", "wb") as err:
            places = {"folder": str(job.folder), "home": str(job.tessel_home)}
            job.history.note("started", job=job.name, run=number, **places)
            self.process = subprocess.Popen(
                [*words, "mixed.py", *(str(job.plan.get(key, 0)) for key in _ARGUMENTS)],
                cwd=job.folder,
                env=os.environ | ONE_THREAD | env,
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=err,
                start_new_session=True,
            )

    def has(self, kind):
        return self.job.history.has(self.job.name, self.number, kind)

    def is_done(self):
        return self.has("gate") or self.process.poll() is not None

    def wait_for(self, kind):
        wait_until(lambda: self.has(kind) or self.process.poll() is not None, f"a {kind} event")
        assert self.has(kind), Path(f"{self._stem}.err").read_text()

    def glimpse(self):
        """Hold the job's lock, so that no open file keeps its drive from losing power."""
        fields = {
            "job": self.job.name,
            "run": self.number,
            "ended": self.process.poll() is not None,
        }
        self.job.history.note("glimpse", **fields, **glimpse(self.folder))

    def note_losses(self):
        """Date the run's notices of lost nodes, which have no times of their own."""
        since, self._listened_at = self._listened_at, time.time()
        names = _LOST.findall(Path(f"{self._stem}.err").read_text(errors="replace"))
        for name in names[self._losses :]:
            fields = {"job": self.job.name, "run": self.number, "node": name, "since": since}
            self.job.history.note("node lost", **fields)
        self._losses = len(names)

    def end(self):
        """Let the script past its last line, wait for it, and record it. Return its status."""
        self.process.stdin.close()
        status = self.process.wait()
        self.note_losses()
        self.job.note_end(self.number, status, self.harm)
        return status


class Job:
    def __init__(self, load, plan, earlier=()):
        """`earlier` has the job's events, if it is being picked up."""
        self.name, self.plan, self.history = plan["job"], plan, load.history
        self.lock = threading.Lock()
        self.run, self.over = None, False
        self._last_home = None
        self.overtaken = []  #: Threads that see older runs to their end.
        self._load, self._home = load, load.folder / self.name
        self.volume = load.drives and load.drives.mount(self._home, _DRIVE_BYTES)
        views = [event for event in earlier if event["kind"] == "ledger"]
        self.ledger = LedgerWatch(load.heads, self.history, self.name, views)
        starts = [event for event in earlier if event["kind"] == "started"]
        self._numbers = itertools.count(max(len(starts), 1))
        self._folders = itertools.count(len(starts) * 100)
        ended = {event["run"] for event in earlier if event["kind"] == "ended"}
        for run in {event["run"] for event in starts} - ended:
            self.note_end(run, -signal.SIGKILL, "lost with the driver")
        if len(starts) > 1 and Path(starts[-1]["folder"]).exists():  # Its disk may be gone.
            self.folder, self.tessel_home = (Path(starts[-1][key]) for key in ("folder", "home"))
            return
        if not starts:
            self._run_oracle()
        self.move()

    def move(self):
        """Go on in a new folder, with the inputs and an empty TESSEL_HOME, as on a new machine."""
        self.folder = self._home / f"folder{next(self._folders)}"
        self.folder.mkdir(parents=True)
        self.tessel_home = None
        self.change_home()
        files = {path.name: path.read_bytes() for path in SCRIPTS.glob("*.py")}
        files |= {"input.bin": pack("input", 50_000), "journal.txt": b"first line\n"}
        for name, content in files.items():
            write_durably(self.folder / name, content)
        for folder in self.folder.parents[:3]:
            sync_path(folder)

    def return_home(self):
        """Go on with the TESSEL_HOME before this one, if that ran in this folder."""
        self.tessel_home, self._last_home = self._last_home or self.tessel_home, self.tessel_home

    def change_home(self, parent=None):
        """Go on in the same folder with an empty TESSEL_HOME, as on a shared file system."""
        self._last_home = self.tessel_home
        self.tessel_home = (parent or self._home) / f"{self.name}.home{next(self._folders)}"

    def start(self):
        run = next(self._numbers)
        options = {"cluster": self._load.cluster, "job": self.name, "report": self._report_of(run)}
        options |= {"window": self.plan["window"], "moved-from": self._home}  # See `move`.
        words = [*TESSEL, "run", *(f"--{name}={value}" for name, value in options.items())]
        self.run = Run(self, run, [*self._load.prefix, *words], self._load.env)

    def _report_of(self, run):
        """Each has its own, since one that was overtaken may end after the next."""
        return self._home / f"report{run}.json"

    def note_end(self, run, status, harm):
        stem = self.history.folder / f"{self.name}-{run}"
        out, err = (Path(f"{stem}.{stream}") for stream in ("out", "err"))
        reported = not status and self._report_of(run).exists()
        self.history.note(
            "ended",
            job=self.name,
            run=run,
            status=status,
            harm=harm,
            stdout=out.read_text(),
            stderr=err.read_text(),
            report=json.loads(self._report_of(run).read_text()) if reported else None,
        )

    def drive(self):
        """Run the job to its end."""
        stops, read_at = 0, time.monotonic()
        while not self.over:
            time.sleep(_POLL_SECONDS)
            is_due = False
            if self.run and self.run.has("sync") and time.monotonic() - read_at > _LEDGER_SECONDS:
                self.ledger.read()
                read_at, is_due = time.monotonic(), True
            with self.lock:
                if self.over:
                    break
                if self.run and self.run.has("sync") and (is_due or self.run.harm):
                    self._glimpse()
                if self.run and is_due:
                    self.run.note_losses()
                if self.run is None:
                    self.start()
                elif self.run.process.poll() is not None:
                    self.run.end()
                    stops += not self.run.harm
                    self.run, self.over = None, stops >= _MOST_UNPROVOKED_STOPS
                elif self.run.has("gate") and self.ledger.read() is not None:
                    self.finish()

    def _glimpse(self):
        """A loss of power may tear what the script wrote, until the next run has put it right."""
        if self.run.harm in ("", "killed", "master killed", "cancelled"):
            self.run.glimpse()

    def run_without_records(self):
        """Start its last run. The heads have lost all of its ledger, or the end of it."""
        self.run.end()
        self.start()
        self.history.note("records lost", job=self.name, run=self.run.number)

    def await_overtaken(self):
        for thread in self.overtaken:
            thread.join()

    def finish(self):
        self.history.note("closing", job=self.name)
        self.over = True
        status = self.run.end()
        self.await_overtaken()
        if status:
            return
        if self.volume:  # The files are now the only copies of what the job did.
            self.volume.cut_power(random.Random(self.name))
        self.history.note("files", job=self.name, files=describe_files(self.folder))
        if self.volume:
            self.volume.remove()
        if not self._load.keep:
            shutil.rmtree(self._home)

    def _run_oracle(self):
        self.move()
        run = Run(self, ORACLE_RUN, ORACLE.words, ORACLE.env)
        assert run.end() == 0, f"The oracle failed; see {self.history.folder}"
        self.history.note("job", **self.plan, files=describe_files(self.folder))


def remove_durably(folder):
    """All or nothing, so that a loss of power can't leave what looks like a damaged job."""
    gone = folder.rename(folder.with_name(f"gone.{folder.name}"))
    sync_path(gone.parent)
    shutil.rmtree(gone)


class Load:
    """Keeps several jobs going. `prefix` is put before each command that reaches the cluster."""

    def __init__(self, cluster, folder, history, seed, calls, prefix=(), keep=False, drives=None):
        self.cluster, self.folder, self.history = cluster, Path(folder).absolute(), history
        self.prefix, self.keep, self.heads = prefix, keep, Heads(cluster)
        self.drives = drives  #: If given, each job's files are on a drive of their own.
        self.fixed = {}  #: What every job's plan is to have.
        self.bulks = [0]  #: The weights that jobs may give to what is large or long.
        self.windows = WINDOWS
        self.env = {}  #: For every run but the oracle's.
        self._seed, self._calls = seed, calls
        self.every_job, self._threads = [], []
        self._ending = threading.Event()
        self.admission = threading.Lock()  #: Held to keep new jobs from starting.
        self._unfinished, self.earlier_jobs = self._recall()
        self._numbers = itertools.count(self.earlier_jobs)

    @property
    def jobs(self):
        return [job for job in self.every_job if not job.over]

    def start(self, users):
        self._threads = [threading.Thread(target=self._use, daemon=True) for _ in range(users)]
        for thread in self._threads:
            thread.start()

    def finish(self, seconds):
        """Start no more jobs, and wait for the others. Return whether they ended."""
        self._ending.set()
        deadline = time.monotonic() + seconds
        for thread in self._threads:
            thread.join(max(0, deadline - time.monotonic()))
        return not any(thread.is_alive() for thread in self._threads)

    def close(self):
        """Give up on whatever has not ended."""
        self._ending.set()
        for job in self.jobs:
            job.over = True
            if job.run:
                job.run.harm = job.run.harm or "given up"
                job.run.process.kill()
        self.heads.close()

    def plan(self, **changes):
        name = f"job{self._seed}.{next(self._numbers)}"
        draw = random.Random(name)
        drawn = {
            "job": name,
            "seed": draw.randrange(10**9),
            "calls": self._calls,
            "window": draw.choice(self.windows),
            "nonces": draw.choice(["random"] * 4 + ["fixed"]),
            "rings": draw.choice([0, 0, 0.2, 2]),
            "undeclared": 0,
            "pending": draw.choice([0, 4, 4, 4]),
            "bulk": draw.choice(self.bulks),
            "one_machine": not self.keep,
            "every_copy_lost": False,
        }
        return drawn | self.fixed | changes

    def _use(self):
        while self._unfinished or not self._ending.is_set():
            job = Job(self, *self._unfinished.pop()) if self._unfinished else Job(self, self.plan())
            with self.admission:
                self.every_job.append(job)
            job.drive()

    def _recall(self):
        by_job, unfinished = {}, []
        for event in read_events(self.history.folder):
            if event.get("job", "").startswith(f"job{self._seed}."):
                by_job.setdefault(event["job"], []).append(event)
        for name, events in by_job.items():
            kinds = {event["kind"]: event for event in events}
            ends = [event for event in events if event["kind"] == "ended"]
            if "closing" not in kinds:
                unfinished += [(kinds["job"], events)] if "job" in kinds else []
            elif not any(end["run"] != ORACLE_RUN and end["status"] == 0 for end in ends):
                self.history.note("unwatched", job=name)  # It may or may not have ended.
            elif (self.folder / name).exists():
                self._read_again(name, Path(kinds["started"]["folder"]))
            elif "files" not in kinds:
                self.history.note("unwatched", job=name)  # Its files went with the disk.
        begun = [*by_job, *(path.name for path in self.folder.glob(f"job{self._seed}.*"))]
        return unfinished, max((int(name.split(".")[1]) + 1 for name in begun), default=0)

    def _read_again(self, name, folder):
        """A job that ended before the power was lost must still have its files."""
        self.history.note("files", job=name, files=describe_files(folder))
        remove_durably(self.folder / name)
