"""Start commands as child processes, and wait for events."""

import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TESSEL = str(Path(sys.executable).with_name("tessel"))

# Only a hang should reach this limit, even on a loaded machine.
TIMEOUT_SECONDS = float(os.environ.get("TESSEL_TEST_TIMEOUT", 180))


class Command:
    """A child in a process group of its own, like a job in a terminal. Use it in a `with`.

    Output goes to files, because a pipe would block while a stray grandchild holds it open.
    """

    inherited = ()  # Descriptors; see the fixture `one_go`.

    def __init__(self, words, *, folder=None, env=None, stdin=""):
        self.words = [str(word) for word in words]
        self._files = contextlib.ExitStack()
        source, self._stdout, self._stderr = (self._temporary_file() for _ in range(3))
        Path(source.name).write_text(stdin)
        self.process = subprocess.Popen(
            self.words,
            cwd=folder,
            env=os.environ | (env or {}),
            stdin=source,
            stdout=self._stdout,
            stderr=self._stderr,
            start_new_session=True,
            pass_fds=self.inherited,
            # A shell starts background jobs with Ctrl-C ignored, and children inherit that.
            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
        )

    def _temporary_file(self):
        return self._files.enter_context(tempfile.NamedTemporaryFile("a+b"))

    @property
    def pid(self):
        return self.process.pid

    @property
    def stdout(self):
        """What the command has printed so far."""
        return Path(self._stdout.name).read_bytes().decode(errors="backslashreplace")

    @property
    def stderr(self):
        return Path(self._stderr.name).read_bytes().decode(errors="backslashreplace")

    def wait(self, timeout=TIMEOUT_SECONDS):
        """Return the exit status."""
        try:
            return self.process.wait(timeout)
        except subprocess.TimeoutExpired:
            raise AssertionError(f"Still running after {timeout} s: {self}") from None

    def wait_for(self, condition, what):
        """Wait until `condition()` holds, and fail at once if the command ends first."""

        def holds():  # A condition may hold only for a moment, so it is not tested twice.
            has_ended = self.process.poll() is not None
            result = condition()
            assert result or not has_ended, f"Ended before {what}: {self}"
            return result

        wait_until(holds, what)

    def kill(self):
        """`kill -9` of the first process alone: its children have to notice."""
        self.process.kill()

    def interrupt(self):
        """Ctrl-C, which a terminal sends to the whole process group."""
        os.killpg(self.pid, signal.SIGINT)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        if self.process.poll() is None:
            os.killpg(self.pid, signal.SIGKILL)
            self.process.wait()
        self._files.close()

    def __str__(self):
        return f"{' '.join(self.words)}\n--- stdout\n{self.stdout}\n--- stderr\n{self.stderr}"


def tessel(*words, env=None, timeout=TIMEOUT_SECONDS):
    """Run a `tessel` command that must succeed, and return what it printed."""
    with Command([TESSEL, *words], env=env) as command:
        assert command.wait(timeout) == 0, str(command)
        return command.stdout


def wait_until(condition, what, timeout=TIMEOUT_SECONDS):
    """Poll `condition` until it gives something true, and return that."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        assert time.monotonic() < deadline, f"Waited {timeout} s for {what}"
        time.sleep(0.02)
    return result
