"""A site with several accounts. They are bare numbers, so nothing is added to this machine."""

import json
import os
import signal
from contextlib import contextmanager
from pathlib import Path

import psutil

from tests.support.commands import Command, wait_until
from tests.support.scripts import write_files


class Person:
    """An account with a private home, and a Python environment that it can run."""

    def __init__(self, folder, uid, python):
        self.uid, self.python, self.home = uid, python, folder / f"home-{uid}"
        self.gid, self.cluster = uid, self.home / "basin.credential"
        self.env = {"HOME": str(self.home), "TESSEL_HOME": f"{self.home}/.tessel"}
        self.env |= {"LOGNAME": str(uid), "TMPDIR": str(folder / "tmp"), "TESSEL_PROGRESS": "off"}
        self.work = self.home / "work"
        for own in self.home, self.work:
            own.mkdir(mode=0o700)
            os.chown(own, uid, uid)

    def start_program(self, *words):
        ids = f"--reuid={self.uid}", f"--regid={self.gid}", "--clear-groups"
        env = self.env | {"TESSEL_CLUSTER": str(self.cluster)}
        return Command(["setpriv", *ids, *words], folder=self.work, env=env)

    def start(self, *words):
        return self.start_program(self.python, "-P", "-m", "tessel", *words)

    def start_script(self, source, *options):
        write_files(self.work, {"study.py": source})
        return self.start("run", *options, "study.py")

    def run_script(self, source, *options):
        return succeeded(self.start_script(source, *options))

    def tessel(self, *words):
        return succeeded(self.start(*words))

    def refusal(self, *words):
        return refused(self.start(*words))

    def jobs(self):
        return json.loads(self.tessel("jobs", "--json"))

    def nodes(self):
        return json.loads(self.tessel("status", "--json"))["nodes"]

    def admit(self, other, *options):
        other.cluster.unlink(missing_ok=True)
        self.tessel("admit", other.uid, *options)
        (self.work / f"{other.uid}.credential").rename(other.cluster)
        if "--as-owner" in options:
            os.chown(other.cluster, other.uid, other.uid)

    @contextmanager
    def running(self, *options):
        """Own a cluster, in a folder that others can pass through."""
        (folder := self.home.with_name(f"project-{self.uid}")).mkdir()
        os.chown(folder, self.uid, self.uid)
        self.cluster = folder / "basin"
        try:
            self.tessel("up", *options)
            yield self
        finally:
            self.tessel("down")
            for log in sorted(self.cluster.glob("logs/*")):
                print(log.name, log.read_text()[-1500:], sep="\n")


def succeeded(command):
    with command:
        assert command.wait() == 0, str(command)
        return command.stdout


def refused(command):
    with command:
        assert command.wait() == 1 and "Traceback" not in command.stderr, str(command)
        return command.stderr


def branch_of(node, person):
    """Return the node's process for an account."""

    def found():
        wardens = psutil.Process(node["pid"]).children()
        return [c for one in wardens for c in one.children() if c.uids().real == person.uid]

    return wait_until(found, "a branch")[0]


def lose(node):
    """Kill a node, and take its disk away."""
    os.kill(node["pid"], signal.SIGKILL)
    Path(node["data_dir"]).rename(f"{node['data_dir']}.lost")
