"""Plays one user through a few runs in one folder, and records them as a `story` event."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
from pathlib import Path

from tests.promises.jobs import SCRIPTS, TESSEL
from tests.promises.testbed import await_recovery
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.scripts import ONE_THREAD, ORACLE, write_files
from tests.support.stores import stores_of

_LARGEST_TEXT = 10_000


def campaign_inputs(experiment):
    files = {"hours.txt": "no hours yet\n", "balance.txt": f"{experiment} opens\n"}
    for member in range(3):
        files[f"run{member}/input.nml"] = f"{experiment} member {member}\n"
        files[f"run{member}/log.txt"] = f"log {member} of {experiment}\n"
    return files


def read_texts(folder):
    texts = {}
    # Unlike `rglob`, this passes over a folder that a worker removes meanwhile.
    for path in (Path(parent, name) for parent, _, names in os.walk(folder) for name in names):
        with contextlib.suppress(OSError):  # A dangling link holds nothing.
            if path.is_file() and path.stat().st_size < _LARGEST_TEXT:
                texts[str(path.relative_to(folder))] = path.read_text("latin-1")
    return texts


class Desk:
    """A user's script, TESSEL_HOME and shell. With no `cluster`, runs are embedded."""

    def __init__(self, root, script, args=(), cluster=None, prefix=()):
        self.root, self.cluster, self.prefix, self.args = root, cluster, prefix, args
        self.script = root / f"{root.name}.py"
        shutil.copy(SCRIPTS / script, self.script)
        self.options = []  #: Of `tessel run`.
        self.env = {"TESSEL_HOME": str(root / "home"), "TESSEL_SLOTS": "2", "SCENARIO": "ssp126"}

    def edit(self, old, new):
        text = self.script.read_text()
        assert old in text
        self.script.write_text(text.replace(old, new))

    def words(self, command, *rest):
        where = [f"--cluster={self.cluster}"] if self.cluster else []
        return [*self.prefix, *TESSEL, command, *where, *rest]

    def command(self, *words):
        return subprocess.run(
            self.words(*words),
            env=os.environ | self.env,
            capture_output=True,
            timeout=TIMEOUT_SECONDS,
        )

    def unfinished(self):
        """Return the ids of this script's jobs that `tessel jobs` lists."""
        answers = []

        def answered():
            answers.append(self.command("jobs", "--json"))
            return answers[-1].returncode == 0

        await_recovery(answered, "a list of the jobs")
        jobs = json.loads(answers[-1].stdout)
        return [job["id"] for job in jobs if not self.cluster or self.root.name in job["name"]]

    def discard_jobs(self):
        def gone():
            if ids := self.unfinished():
                self.command("discard", *ids)
            return not ids

        await_recovery(gone, f"the jobs of {self.root.name} to be discarded")

    def oracle(self, files):
        """Return what the script, as it now stands, does line by line with these files."""
        with tempfile.TemporaryDirectory(dir=self.root.parent) as folder:
            write_files(folder, files)
            done = subprocess.run(
                [*ORACLE.words, self.script, *self.args],
                cwd=folder,
                env=os.environ | self.env | ORACLE.env,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.DEVNULL,
                text=True,
                check=True,
            )
            return {"start": files, "stdout": done.stdout, "files": read_texts(Path(folder))}


class Story:
    """A context manager. README.md explains the fields of the record."""

    kind = "story"

    def __init__(self, desk, history, plot, folder="work", originals=None):
        self.desk, self.folder, self._history = desk, desk.root / folder, history
        self.folder.mkdir()
        self.record = {"name": f"{desk.root.name}/{folder}", "plot": plot, "runs": [], "looks": []}
        self.record |= {"originals": originals or {}, "left": {}}
        write_files(self.folder, self.record["originals"])
        self.process = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process:
            self.stop(signal.SIGKILL)
        self._history.note(self.kind, **self.record)

    def start(self, change="", *, stderr=None, oracle=True):
        """Run the command. `change` is what has happened since the run before."""
        desk, record = self.desk, self.record
        self.run = {"change": change, "harm": ""}
        self.run["oracle"] = oracle and desk.oracle(record["left"] | record["originals"])
        self._stem = desk.root / f"{self.folder.name}-{len(record['runs'])}"
        with open(f"{self._stem}.out", "wb") as out, open(f"{self._stem}.err", "wb") as err:
            self.process = subprocess.Popen(
                desk.words("run", *desk.options, f"../{desk.script.name}", *desk.args),
                cwd=self.folder,
                env=os.environ | ONE_THREAD | desk.env,
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=stderr or err,
                bufsize=0,
                start_new_session=True,
            )

    @property
    def stdout(self):
        return Path(f"{self._stem}.out").read_text()

    @property
    def running(self):
        return self.process.poll() is None

    def type(self, text):
        with contextlib.suppress(BrokenPipeError):
            self.process.stdin.write(text.encode())

    def reach(self, pause, passing=0):
        """Let the script past that many pauses, and wait until it is at this one, or has ended."""
        self.type("\n" * passing)
        await_recovery(
            lambda: f"pause {pause}\n" in self.stdout or not self.running,
            f"{self.record['name']} to reach pause {pause}",
        )

    def stop(self, how):
        """With a signal, or at a pause with "fail". Ctrl-C goes to the whole process group."""
        if self.running:
            self.run["harm"] = getattr(how, "name", how)
            if how == "fail":
                self.type("fail\n")
            elif how == signal.SIGINT:
                os.killpg(self.process.pid, how)
            else:
                self.process.send_signal(how)
            await_recovery(lambda: not self.running, f"{self.record['name']} to stop")
        return self.end()

    def end(self):
        """Let the script past every pause, wait for it, and return the record of its run."""
        self.process.stdin.close()
        await_recovery(lambda: not self.running, f"{self.record['name']} to end")
        self.run |= {"status": self.process.returncode, "stdout": self.stdout}
        self.run["stderr"] = Path(f"{self._stem}.err").read_text(errors="replace")[-4000:]
        self.run["files"] = read_texts(self.folder)
        wanted = {*self.record["originals"].values(), *self.record["left"].values()}
        places = self.desk.root, *stores_of(self.folder)
        found = {text for place in places for text in read_texts(place).values()}
        self.run["kept"] = sorted(wanted & found)
        self.record["runs"].append(self.run)
        self.process = None
        return self.run

    def leave(self, pause, how, passing=None):
        """Stop the run at a pause, where all of its files are in place, and remember them."""
        self.reach(pause, pause - 1 if passing is None else passing)
        self.record["left"] = read_texts(self.folder)
        return self.stop(how)

    def look(self):
        self.record["looks"].append(read_texts(self.folder))

    def rerun(self, change=""):
        """Run the command to its end. A user who is refused tries once more."""
        for _ in range(2):
            self.start(change)
            if not self.end()["status"]:
                break
