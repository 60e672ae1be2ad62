"""The process of a run that nobody is to see; see `outcomes`.

Its arguments are a file for its notes, the way to run, the job's title, and the script's words.
It kills itself before it would do anything that cannot be undone.
"""

import json
import os
import signal
import stat
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

import psutil

from tessel import undo
from tessel.ambient import state
from tessel.check.findings import place_of
from tessel.client.options import RunOptions
from tessel.paths import hooks, transaction
from tessel.script import task_options
from tessel.script.start import runner
from tessel.system import clocks
from tessel.undo import rehearsals
from tessel.values import hooks as value_hooks
from tessel.values import untracked
from tessel.values.residue import ISOLATED

NORMAL, SEQUENTIAL = "normal", "sequential"


def main() -> None:
    notes, way, title, script, *arguments = sys.argv[1:]
    options = RunOptions(
        Path(script),
        arguments,
        job=f"--check {os.getpid()}",
        sequential=way == SEQUENTIAL,
        fresh=True,
        quiet=True,
        is_resumable=False,
        rehearses=title,
    )

    def on_start() -> None:
        rehearsals.confine((transaction.current or transaction.begin(options, title)).run)
        untracked.listeners.insert(0, partial(_end, os.getpid()))
        end_before_being_seen()
        if options.sequential:
            _note_lines(notes)
        else:
            task_options.on_stateless = _isolate_calls

    runner.run(options, on_start)


def _isolate_calls() -> None:
    """If a task is wrongly called stateless, a used worker could hide that by chance."""
    if ISOLATED not in state.watched:
        state.watched.add(ISOLATED)
        value_hooks.state_changed()


def end_before_being_seen() -> None:
    """This process must lead its group."""
    sys.addaudithook(partial(_end_if_seen, os.getpid(), clocks.local().now_ns))


def _end(group: int, *_: object) -> None:
    os.killpg(group, signal.SIGKILL)


def _end_if_seen(group: int, began_ns: int, event: str, arguments: tuple[Any, ...]) -> None:
    if event == "socket.sendto":
        _end(group)
    elif event == "open" and type(arguments[0]) is not int:
        with suppress(OSError), hooks.unwatched, undo.paused():
            status = os.stat(arguments[0])
            if stat.S_ISFIFO(status.st_mode) and status.st_ctime_ns < began_ns:
                _end(group)
    elif event in ("os.kill", "os.killpg") and arguments[0] not in (0, group) and arguments[1]:
        with suppress(psutil.NoSuchProcess), hooks.unwatched:
            target = psutil.Process(abs(arguments[0]))
            if psutil.Process() not in (target, *target.parents()):
                _end(group)


def _note_lines(file: str) -> None:
    """Note which line prints from each position of the output on, and which writes each path."""
    with undo.paused():
        notes, output = os.open(file, os.O_WRONLY | os.O_APPEND), os.dup(1)
    write = sys.stdout.write

    def note(subject: int | str) -> None:
        with undo.paused(), suppress(OSError):  # The script may close every descriptor.
            os.write(notes, json.dumps([subject, place_of(sys._getframe())]).encode() + b"\n")

    def note_and_write(text: str) -> int:
        note(os.lseek(output, 0, os.SEEK_CUR))
        return write(text)

    def hear(event: str, arguments: tuple[Any, ...]) -> None:
        if event in ("subprocess.Popen", "os.system"):
            note(os.lseek(output, 0, os.SEEK_CUR))
        elif event == "os.rename":
            note(os.path.realpath(os.fsdecode(arguments[1])))
        elif event == "open" and arguments[2] & os.O_ACCMODE and type(arguments[0]) is not int:
            note(os.path.realpath(os.fsdecode(arguments[0])))

    vars(sys.stdout)["write"] = note_and_write
    sys.addaudithook(hear)
