"""Where the script starts programs, and waits for them.

A program that is replayed is still a process, so that pipes and waits work as ever: a shell takes
its place, and prints what it had printed.
"""

import functools
import inspect
import os
import subprocess
import sys
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType
from typing import Any

from tessel.intercept import observer
from tessel.undo.programs.commands import INHERITED, Command, Sink, environment_of
from tessel.undo.programs.recorder import Call, Recorder
from tessel.undo.running import Run

Process = subprocess.Popen[Any]
_SETTINGS = "executable", "shell", "cwd", "uid", "gid", "gids", "umask"

_recorder: Recorder | None = None
_calls: "weakref.WeakKeyDictionary[Process, _Running]" = weakref.WeakKeyDictionary()


def install(run: Run, *, takes_old: bool = False) -> None:
    """Record and replay this process's programs."""
    global _recorder
    with observer.paused():
        _recorder = Recorder(run, takes_old=takes_old)
    if not isinstance(os.system, _System):
        popen: Any = subprocess.Popen
        popen._execute_child = _starting(popen._execute_child)
        popen.wait, popen.poll = _waiting(popen.wait), _waiting(popen.poll)
        popen.send_signal = _signalling(popen.send_signal)
        os.system = _System(os.system)


def saw_signal(target: int, number: int) -> None:
    """The script signals a process or a group. What that then does depends on the moment."""
    for process, running in list(_calls.items()) if number else ():
        if target <= 0 or target == process.pid:
            running.call.may_be_recorded = False


def _recorder_for(caller: FrameType | None) -> Recorder | None:
    module = caller.f_globals.get("__name__", "") if caller else ""
    is_users = not str(module).startswith("tessel.")
    return _recorder if is_users and _recorder and _recorder.is_live else None


@contextmanager
def _starting_for(call: Call) -> Iterator[None]:
    observer.set_call(call.number)
    try:
        yield
    finally:
        observer.set_call(0)


class _System:
    """Stands in for `os.system`. It is no function, which would bind, and travel as its code."""

    def __init__(self, system: Callable[[Any], int]) -> None:
        self.__wrapped__, self.__doc__ = system, system.__doc__
        self.__name__ = self.__qualname__ = "system"
        self.__module__ = "os"

    def __reduce__(self) -> str:
        return self.__name__

    def __call__(self, command: Any) -> int:
        recorder = _recorder_for(sys._getframe(1))
        if not recorder or not isinstance(command, str | bytes):
            return self.__wrapped__(command)
        sys.audit("os.system", line := os.fsencode(command))  # Pending files and output come first.
        call = recorder.begin(Command([line], environment_of(None), keeps_descriptors=True))
        if not isinstance(call, Call):
            return self.__wrapped__(call or command)
        # The shell itself opens the streams, since other threads may be printing.
        places = {own: stream.descriptor for own in (1, 2) if (stream := call.stream_for(own))}
        start = "".join(
            f"exec {own}>/proc/{os.getpid()}/fd/{place}; "
            for own, place in places.items()
            if place > 2
        )
        status = -1
        try:
            with _starting_for(call):
                status = self.__wrapped__(start.encode() + line)
        finally:
            recorder.end(call, has_succeeded=status == 0)
        return status


class _Running:
    def __init__(self, recorder: Recorder, call: Call, process: Process) -> None:
        self.call, self._recorder = call, recorder
        self._if_dropped = weakref.finalize(process, recorder.abandon, call)
        self._if_dropped.atexit = False

    def end(self, *, has_succeeded: bool) -> None:
        if self._if_dropped.detach() and self._recorder.is_live:
            self._recorder.end(self.call, has_succeeded=has_succeeded)


def _starting(execute: Callable[..., None]) -> Callable[..., None]:
    names = list(inspect.signature(execute).parameters)[1:]

    @functools.wraps(execute)
    def start(process: Process, *values: Any) -> None:
        given, caller, waiter = dict(zip(names, values, strict=True)), sys._getframe(1), None
        while caller.f_globals is vars(subprocess) and caller.f_back:
            waiter = caller if caller.f_code.co_name in ("run", "call") else waiter
            caller = caller.f_back
        recorder = _recorder_for(caller)
        if not recorder or not (command := _command(process, given, waiter)):
            return execute(process, *values)
        _announce(command, given, given["c2pwrite"])
        if (call := recorder.begin(command)) is None:
            return execute(process, *values)
        if isinstance(call, str):
            given |= {"args": ["/bin/sh", "-c", call], "executable": None, "shell": False}
            return execute(process, **given | {"cwd": None})
        for own, name in enumerate(("c2pwrite", "errwrite"), 1):
            if (stream := call.stream_for(own)) and stream.descriptor > 2:
                given[name] = stream.descriptor
        _calls[process] = running = _Running(recorder, call, process)
        try:
            with _starting_for(call):
                execute(process, **given)
        except BaseException:
            running.end(has_succeeded=False)
            raise
        return None

    return start


def _command(process: Process, given: dict[str, Any], waiter: FrameType | None) -> Command | None:
    """Return None if the program is given something that cannot be compared."""
    if given["preexec_fn"] or given["pass_fds"]:
        return None
    words = given["args"]
    if not isinstance(words, list | tuple | str | bytes | os.PathLike):
        return None
    try:
        encoded = list(map(os.fsencode, words if isinstance(words, list | tuple) else [words]))
        environment = environment_of(given["env"])
    except TypeError:
        return None
    if not encoded:
        return None
    settings = [given[name] for name in _SETTINGS]
    stdin: int | None = max(given["p2cread"], 0)
    if given["p2cwrite"] != INHERITED:  # A pipe, which only `run` fills with what is known now.
        if (text := waiter.f_locals.get("input") if waiter else None) is None:
            return None
        stdin = None
        settings += [text if isinstance(text, str) else bytes(text), vars(process)["encoding"]]
    sinks = (
        Sink(given["c2pwrite"], is_scripts=given["c2pread"] != INHERITED),
        Sink(given["errwrite"], is_scripts=given["errread"] != INHERITED),
    )
    return Command(
        encoded,
        environment,
        tuple(settings),
        stdin,
        sinks,
        not given["close_fds"],
        bool(waiter),
        os.fsdecode(given["cwd"] or ""),
        os.fsdecode(given["executable"] or ("" if given["shell"] else encoded[0])),
    )


def _announce(command: Command, given: dict[str, Any], c2pwrite: int) -> None:
    """Have pending files and output come first. A listener finds `c2pwrite` in this frame."""
    words = ["/bin/sh", "-c"] * bool(given["shell"]) + list(map(os.fsdecode, command.words))
    sys.audit(
        "subprocess.Popen", given["executable"] or words[0], words, given["cwd"], given["env"]
    )


def _waiting(wait: Callable[..., Any]) -> Callable[..., Any]:
    @functools.wraps(wait)
    def waiting(process: Process, *args: Any, **kwargs: Any) -> Any:
        if not (running := _calls.get(process)):
            return wait(process, *args, **kwargs)
        if process.returncode is None and not _is_child(process.pid):
            running.call.may_be_recorded = False  # Its status has gone elsewhere, and reads as 0.
        if (status := wait(process, *args, **kwargs)) is not None:
            running.end(has_succeeded=status == 0)
        elif process.stdout or process.stderr:  # How much it reads may depend on when this ends.
            running.call.may_be_recorded = False
        return status

    return waiting


def _is_child(pid: int) -> bool:
    try:
        os.waitid(os.P_PID, pid, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def _signalling(send: Callable[[Process, int], None]) -> Callable[[Process, int], None]:
    @functools.wraps(send)
    def signalling(process: Process, sig: int) -> None:
        saw_signal(process.pid, sig)
        send(process, sig)

    return signalling
