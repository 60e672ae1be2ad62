"""Heads run as another launcher would run them: each from its own copy of the directory."""

import asyncio
import contextlib
import shutil
import signal

import psutil
from msgspec.structs import replace

from tessel.cli.survey import survey
from tessel.launch.network import lasting_ports
from tessel.net.cluster import LOOPBACK, Cluster
from tessel.net.head_client import HeadClient
from tests.support.commands import TESSEL, TIMEOUT_SECONDS, Command, tessel, wait_until


class Heads(contextlib.ExitStack):
    def __init__(self, folder, count, *options, **settings):
        super().__init__()
        self.folder, self.cluster, self.commands = folder, Cluster(folder / "client"), {}
        ports = iter(lasting_ports(3 * count, LOOPBACK))
        heads = [f"--head={LOOPBACK}:{a}:{next(ports)}:{next(ports)}" for a in ports]
        tessel("init", "--cluster", self.cluster.path, *heads, *options)
        self.cluster.save(replace(self.cluster.settings(), **settings))
        self.numbers = range(count)
        for number in self.numbers:
            shutil.copytree(self.cluster.path, folder / f"machine{number}")

    def disk(self, number):
        return self.folder / f"disk{number}"

    def start(self, *numbers):
        for number in numbers or self.numbers:
            words = [TESSEL, "head", "--cluster", self.folder / f"machine{number}"]
            words += ["--name", f"head{number}", "--data-dir", self.disk(number)]
            self.commands[number] = self.enter_context(Command(words))
        return self

    def kill(self, *numbers):
        """`kill -9`, all at once, and wait until their etcd members have gone too."""
        commands = [self.commands.pop(number) for number in numbers or list(self.commands)]
        children = [c for command in commands for c in psutil.Process(command.pid).children()]
        for command in commands:
            command.kill()
        for command in commands:
            command.wait()
        wait_until(lambda: not any(map(is_alive, children)), "the heads' children to end")

    def state(self, number):
        return survey(self.cluster).heads[number]

    def wait_ready(self):
        def ready():
            heads = survey(self.cluster).heads
            return all(heads[number].ready for number in self.commands)

        wait_until(ready, "the heads that were started to be ready")
        return self

    def wait_for_problem(self, number, text):
        wait_until(lambda: text in self.state(number).problem, f"head{number} to say {text!r}")

    def run(self, scenario):
        """Return the result of `await scenario(client)`."""
        return with_client(self.cluster, scenario)

    def __exit__(self, *details):
        print(*self.commands.values(), sep="\n")  # pytest shows it if the test fails.
        return super().__exit__(*details)


def with_client(cluster, scenario):
    async def main():
        with contextlib.closing(HeadClient(cluster)) as client:
            return await asyncio.wait_for(scenario(client), TIMEOUT_SECONDS)

    return asyncio.run(main())


async def until(condition):
    while not condition():
        await asyncio.sleep(0.01)


def members(cluster):
    status = cluster.status()
    return {member["name"]: member for member in status["heads"] + status["nodes"]}


def kill(member, number=signal.SIGKILL):
    process = psutil.Process(member["pid"])
    process.send_signal(number)
    wait_until(lambda: not is_alive(process), "the member to end")


def is_alive(process):
    try:
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return False


def refusal(*words, env=None):
    """Run a `tessel` command that must fail without a traceback, and return its complaint."""
    with Command([TESSEL, *words], env=env) as command:
        assert command.wait() != 0, str(command)
        assert "Traceback" not in command.stderr, str(command)
        return command.stderr
