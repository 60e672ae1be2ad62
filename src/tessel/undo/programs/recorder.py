"""Deciding which programs are recorded, and which are replayed."""

import itertools
import os
import pickle
import shlex
import stat
import threading
from contextlib import ExitStack, suppress
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

from tessel.intercept import observer
from tessel.intercept.layout import Head
from tessel.undo import files, machines
from tessel.undo.programs import uses
from tessel.undo.programs.commands import INHERITED, Command, Names, Sink, digest_of
from tessel.undo.programs.inputs import Input, Reads, Taken
from tessel.undo.programs.outputs import Output, Shelf, Source
from tessel.undo.programs.streams import Ranged, Relay, Relayed, Stream, is_null
from tessel.undo.records import FAILED, Log
from tessel.undo.running import Run

_FORMAT = 2
_OLD_FORMAT = 1  # Of 0.4.0, which did not note all that a program depends on.
Inode = tuple[int, int]


class Recording(NamedTuple):
    looks: list[uses.Look]
    taken: Taken
    outputs: list[Output]
    printed: dict[int, str]  #: By descriptor: the name of its copy.
    untracked: list[str]  #: Paths that it left, which no resume undoes.
    host: str  #: If it left no file. It may then have told of the machine, as `nproc` does.
    variables: list[bytes]  #: See `Names.mentioned`.
    values: str


@dataclass(eq=False)
class Call:
    """A program that is running, or about to."""

    name: str
    command: Command
    number: int
    start: int  #: In the observer's log of calls.
    began_ns: int
    input: Input | None
    streams: dict[int, Stream] = field(default_factory=dict)  #: By the program's descriptor.
    looks: list[uses.Look] = field(default_factory=list)  #: Those from before its start.
    is_merged: bool = False  #: Its errors go where its output does.
    may_be_recorded: bool = True
    shares_sink: bool = False  #: With another program. Their lines cannot be told apart.
    peers: dict[int, int] = field(default_factory=dict)  #: The starts of calls that it joined.

    def stream_for(self, descriptor: int) -> Stream | None:
        return self.streams.get(1 if self.is_merged else descriptor)

    @property
    def sinks(self) -> set[Inode]:
        return {_inode(each.status) for each in self.streams.values() if isinstance(each, Ranged)}


class Recorder:
    def __init__(self, run: Run, *, takes_old: bool) -> None:
        self._takes_old = takes_old
        self._run, self._folder = run, f"{run.folder}/calls"
        self._log = Log(f"{run.log_folder}/calls")
        self._names, self._numbers = Names(), itertools.count(1)
        self._sights = uses.Sights(run.began_ns)
        self._descriptors = _inheritable()
        self._output, self._errors = _inode(os.fstat(1)), _inode(os.fstat(2))
        self._calls: set[Call] = set()
        self._lock = threading.RLock()

    @property
    def is_live(self) -> bool:
        return self._run.is_live

    def begin(self, command: Command) -> Call | str | None:
        """Return a call to start, or replay the program and return a shell line that prints as it.

        None says that it is to run as it is.
        """
        with self._lock:
            with observer.paused():
                try:
                    os.makedirs(self._folder, exist_ok=True)
                    if (planned := self._plan(command)) is None:
                        return None
                    name, sinks, is_merged = planned
                    if (found := self._find(name, command)) is None:
                        return self._open(name, command, sinks, is_merged)
                except OSError:
                    return None
            return self._replay(name, command, *found)

    def end(self, call: Call, *, has_succeeded: bool) -> None:
        """The program has ended, or could not start."""
        are_whole, has_left = [], True
        with observer.paused():
            for stream in call.streams.values():
                try:
                    has_left = has_left and self._has_left_processes(call)
                    are_whole.append(stream.finish(has_left_processes=has_left))
                except OSError:
                    are_whole.append(False)
            with self._lock, suppress(OSError), ExitStack() as stack:  # As with a full disk.
                stack.callback(self.abandon, call)  # Others' changes are noted until it is kept.
                taken = call.input.finish() if call.input else Taken("")
                is_over = not (has_left and self._has_left_processes(call))
                if has_succeeded and call.may_be_recorded and all(are_whole) and is_over and taken:
                    self._record(call, taken)
                for descriptor in call.streams:
                    Path(self._draft(call, descriptor)).unlink(missing_ok=True)

    def abandon(self, call: Call) -> None:
        """Safe in a finalizer."""
        self._calls.discard(call)
        if not self._calls and self.is_live:
            self._run.note_call(0)

    def _has_left_processes(self, call: Call) -> bool:
        return uses.has_left_processes(self._run.log_folder, call.number)

    def _plan(self, command: Command) -> tuple[str, dict[int, Sink], bool] | None:
        """Return its name, the sinks that are to be copied, and whether those are one."""
        if command.keeps_descriptors and _inheritable() - self._descriptors:
            return None
        out, errors = (
            sink._replace(descriptor=own) if sink.descriptor == INHERITED else sink
            for own, sink in enumerate(command.sinks, 1)
        )
        sinks, is_terminal = {1: out, 2: errors}, os.isatty(out.descriptor)
        statuses = {own: os.fstat(sink.descriptor) for own, sink in sinks.items()}
        # A pager reads its keys from the terminal that its errors go to.
        is_merged = _inode(statuses[1]) == _inode(statuses[2]) and not is_terminal
        if is_merged or _inode(statuses[2]) == self._errors:  # As for tasks, that is not replayed.
            del sinks[2]
        sinks = {own: sink for own, sink in sinks.items() if not is_null(statuses[own])}
        for own, sink in sinks.items():
            # A relay's output comes first only if the script's wait is seen, and asyncio's is not.
            is_shared = _inode(statuses[own]) == self._output and command.is_awaited
            if not (sink.is_scripts or is_shared or stat.S_ISREG(statuses[own].st_mode)):
                return None
        return (
            self._names.next_for(command, (list(sinks), is_merged, is_terminal)),
            sinks,
            is_merged,
        )

    def _open(self, name: str, command: Command, sinks: dict[int, Sink], is_merged: bool) -> Call:
        given = None if command.stdin is None else Input(command.stdin, self._reads)
        start, now = self._log[Head.LENGTH], self._now()
        call = Call(name, command, next(self._numbers), start, now, given)
        call.looks = [uses.Look(p, "a", observer.sight(p, "a")) for p in command.first_looks()]
        call.is_merged, call.may_be_recorded = is_merged, not self._run.is_dry
        for own, (descriptor, is_scripts) in sinks.items():
            copy = self._draft(call, own)
            try:
                call.streams[own] = (
                    Ranged(descriptor, copy)
                    if stat.S_ISREG(os.fstat(descriptor).st_mode)
                    else Relayed(self._relay, descriptor, copy, is_scripts=is_scripts)
                )
            except OSError:
                call.may_be_recorded = False
        for other in list(self._calls):
            call.peers[other.number] = other.start
            if other.sinks & call.sinks:
                other.shares_sink = call.shares_sink = True
        self._calls.add(call)
        self._run.note_call(call.number)
        return call

    def _record(self, call: Call, taken: Taken) -> None:
        length = self._log[Head.LENGTH]
        if not (used := self._own_uses(call)):
            return
        # Each allocation has its own TMPDIR. Programs ask whether it is there, and do no more.
        way = set(
            files.upwards(os.fsdecode(call.command.environment.get(b"TMPDIR", b"")).rstrip("/"))
        )
        used.looks = [look for look in used.looks if look.how in "rl" or look.path not in way]
        if (looks := self._sights.settle(call.looks + used.looks, used.written)) is None:
            return
        absent = {look.path for look in looks if not look.sight} & used.written
        passing = {p for p in used.written if files.is_within(p, absent) and not files.exists(p)}
        changed = used.written - passing - self._only_opened(call, looks, used.written)
        if (outputs := self._shelf.keep(changed, call.began_ns, self._now())) is None:
            return
        # What was kept may have another's change in it.
        if self._log[Head.LENGTH] != length and not self._own_uses(call):
            return
        printed = {own: self._shelf.keep_text(self._draft(call, own)) for own in call.streams}
        untracked = list(filter(files.exists, used.untracked))
        host = "" if any(output.mode for output in outputs) else machines.host()
        read, seen = filter(files.is_file, used.read), (look.path for look in used.looks)
        variables = self._names.mentioned(call.command, read, seen)
        values = digest_of(variables, call.command)
        recording = Recording(looks, taken, outputs, printed, untracked, host, variables, values)
        self._store(call.name, recording)

    def _own_uses(self, call: Call) -> uses.Uses | None:
        """Return None unless they are all known, and nothing else has had a part in them."""
        records = (
            record
            for record, end in self._log.scan(min([call.start, *call.peers.values()]))
            if record.state != FAILED and (end > call.start or record.mark in call.peers)
        )
        if not (used := uses.gather(records, call.number, is_awaited=call.command.is_awaited)):
            return None
        left = {_inode(status) for status in map(files.status_of, used.written) if status}
        has_printed = any(os.lstat(self._draft(call, own)).st_size for own in call.streams)
        own = {inode for _, inode in left | (call.sinks if has_printed else set())}
        is_mixed = left & call.sinks or own & used.others_inodes
        return None if is_mixed or (has_printed and call.shares_sink) else used

    def _only_opened(self, call: Call, looks: list[uses.Look], written: set[str]) -> set[str]:
        return {
            look.path
            for look in looks
            if look.how == "r" and look.path in written and files.is_file(look.path)
            if os.lstat(look.path).st_ctime_ns < call.began_ns
            if self._sights.now(look.path) == look.sight
        }

    def _find(
        self, name: str, command: Command
    ) -> tuple[Recording, dict[str, Source], dict[int, str]] | None:
        """Return a recording that holds, and where its files and printed texts are."""
        if self._run.keeps or (recording := self._load(name)) is None:
            return None
        if recording.host not in ("", machines.host()):
            return None
        if recording.values != digest_of(recording.variables, command):
            return None
        if command.stdin is not None and not recording.taken.is_in(command.stdin):
            return None
        if not (all(map(files.exists, recording.untracked)) and self._sights.hold(recording.looks)):
            return None
        texts = {own: self._shelf.find(copy) or "" for own, copy in recording.printed.items()}
        sources = self._shelf.sources(recording.outputs)
        if self._calls and not self._sights.hold(recording.looks):  # Other programs are at work.
            return None
        return (recording, sources, texts) if sources is not None and all(texts.values()) else None

    def _replay(
        self,
        name: str,
        command: Command,
        recording: Recording,
        sources: dict[str, Source],
        texts: dict[int, str],
    ) -> str:
        for look in recording.looks:  # So the log has them, as if the program had run.
            if look.how in "rl" or not look.sight:
                self._run.saw(look.path, listed=look.how == "l")
        outputs = self._shelf.put_back(recording.outputs, sources)
        if outputs != recording.outputs:
            with observer.paused(), suppress(OSError):
                self._store(name, recording._replace(outputs=outputs))
        if command.stdin is not None and recording.taken.length:
            os.lseek(command.stdin, recording.taken.length, os.SEEK_CUR)
        lines = [f"command -p cat {shlex.quote(text)} >&{own}" for own, text in texts.items()]
        return " && ".join([":", *lines])

    def _store(self, name: str, recording: Recording) -> None:
        Path(draft := f"{self._folder}/draft").write_bytes(pickle.dumps((_FORMAT, recording)))
        os.rename(draft, f"{self._folder}/{name}")

    def _load(self, name: str) -> Recording | None:
        try:
            stamp, recording = pickle.loads(Path(self._folder, name).read_bytes())
        except Exception:  # There is none, or a power cut has torn it.
            return None
        if stamp == _OLD_FORMAT and self._takes_old:
            if not self._run.is_dry:
                self._store(name, recording)  # The choice holds for later runs.
            stamp = _FORMAT
        return recording if stamp == _FORMAT else None

    def _now(self) -> int:
        """Return the time by the file system's clock."""
        os.utime(self._folder)
        return os.lstat(self._folder).st_mtime_ns

    def _draft(self, call: Call, descriptor: int) -> str:
        return f"{self._folder}/draft.{os.getpid()}.{call.number}.{descriptor}"

    @cached_property
    def _shelf(self) -> Shelf:
        return Shelf(
            self._folder,
            self._sights,
            self._run.all_leftovers,
            self._run.note_taken,
            self._run.is_dry,
        )

    @cached_property
    def _relay(self) -> Relay:
        return Relay()

    @cached_property
    def _reads(self) -> Reads:
        return Reads()


def _inode(status: os.stat_result) -> Inode:
    return status.st_dev, status.st_ino


def _inheritable() -> set[tuple[int, Inode]]:
    found = set()
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if descriptor > 2 and os.get_inheritable(descriptor):
                found.add((descriptor, _inode(os.fstat(descriptor))))
    return found
