"""`tessel.checkpoint()`, and starting a call from one. `core/checkpoints.py` keeps them.

An attempt that starts from a checkpoint is made to look like one long attempt. It gets the changes
to the private tree (`files`), the view's notes of what was used (`findings`), what was printed
(`printed`), and the names of the environment variables, caches, compiled libraries and global
generators that were used. So all that follows a call, from its worker's checks to its retirement,
is as ever.

A checkpoint is used only if the call has the same code, arguments and inputs (its *key*), and would
find the same in each undeclared file that was read. Otherwise the call starts afresh.
"""

import marshal
import os
import tempfile
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from traceback import walk_stack
from types import FrameType

import xxhash
from msgspec.structs import replace

from tessel.ambient.guest import Guest
from tessel.intercept import variables
from tessel.protocol import offers
from tessel.protocol.checkpoints import KEPT, Save, Unsaved
from tessel.protocol.framing import Message
from tessel.protocol.work import Body, Call, Kind, Part
from tessel.store.parts import make_part, remove_files
from tessel.trees import sights
from tessel.trees.tree import Item
from tessel.values import errors, hooks, origin, variants
from tessel.values.uses import encode
from tessel.worker import output
from tessel.worker.checkpoints import files, findings
from tessel.worker.checkpoints.files import Refusal
from tessel.worker.checkpoints.printed import Printed
from tessel.worker.files.sandbox import Sandbox
from tessel.worker.nested.entrances import Entrance
from tessel.worker.residue import Residue
from tessel.worker.storage import Inputs, NodeFault

#: An index ends with this. It holds the view's flags, so a change to those needs a new one too.
STAMP = b"checkpoint.3"
_WITHOUT_STATE = b"checkpoint.2"  # It has no word on caches, libraries and generators.
#: Beyond its first few checkpoints, a worker spends this part of its time on them, and so many
#: seconds in a burst. It skips the others.
_FIRST_FEW, _SHARE, _BURST_SECONDS = 4, 0.1, 3.0
_WAIT_SECONDS, _WAIT_BYTES_A_SECOND = 30.0, 20e6  # Then the task goes on, and the copying too.
_LONGEST_POLL_SECONDS = 0.05
_WORTH_OWN_UNIT_SECONDS = 5.0
_MOST_TEMPORARIES = 2**16
_PACKAGE = __name__.partition(".")[0] + "."


@dataclass
class _Progress:
    """That of a call which has asked for a checkpoint, or has started from one."""

    call: Call
    printed: Printed = field(default_factory=Printed)
    stock: files.Stock = field(default_factory=files.Stock)
    restored: set[Item] = field(default_factory=set)  # The files that the attempt began with.
    drawn: list[str] = field(default_factory=list)  # The generators that earlier attempts used.
    has_had_nothing: bool = False  # To store.


class Checkpoints:
    """One worker's."""

    def __init__(
        self,
        folder: Path,
        sandbox: Sandbox,
        capture: output.Capture,
        kinds: Mapping[int, Kind],
        guest: Guest,
        residue: Residue,
    ) -> None:
        self.send: Callable[[Message], None] = lambda message: None
        self.gather: Callable[[], None] = lambda: None  #: The uses of files on other machines.
        #: The executor sets these three. A run whose outputs do not count has no unit.
        self.unit: tuple[Body, Inputs] | None = None
        self.running: Call | None = None
        self.began = 0.0  #: The `perf_counter` when that was called.
        self.progress: _Progress | None = None
        self._folder, self._outbox, self._pid = str(folder), str(folder.parent), os.getpid()
        self._sandbox, self._capture, self._kinds = sandbox, capture, kinds
        self._guest, self._residue = guest, residue
        self._viewer, self._lock = sights.Viewer(), threading.Lock()
        self._temporaries: tuple[Call | None, set[str]] = None, set()
        self._credit, self._credited_at, self._count = _BURST_SECONDS, time.monotonic(), 0
        hooks.checkpoint = self._on_request

    def on_temporary(self, path: str | bytes) -> None:
        """`tempfile` has drawn a name. No later attempt would know it, or clear its file away."""
        if self._temporaries[0] is not self.running:
            self._temporaries = self.running, set()
        if len(self._temporaries[1]) < _MOST_TEMPORARIES:
            self._temporaries[1].add(os.path.basename(os.fsdecode(path)))

    def restore(self, call: Call) -> None:
        """Call once its files are laid out as for any attempt."""
        if not self.unit or not (extents := self.unit[0].checkpoints.get(call.ticket)):
            return
        inputs, places = self.unit[1], {each[2]: each for each in extents}
        try:
            with self._sandbox.view.table:
                index = bytes(inputs.whole(*extents[0]))
                if not index.endswith((STAMP, _WITHOUT_STATE)):
                    return
                key, changes, found, printed, read, *state = marshal.loads(index)
                start = files.Start(self._sandbox)
                if key != self._key(call) or not files.have_folders(changes, start):
                    return
                if findings.take_on(found, self._sandbox, start, self._viewer):
                    self.progress = _Progress(call, Printed(*printed), files.Stock(set(places)))
                    files.put_back(changes, start, lambda each: inputs.whole(*places[each]))
                    variables.note_earlier_reads(read)
                    self.progress.restored = files.survey(start)
                    if state:
                        used, self.progress.drawn = state
                        self._residue.note_earlier_uses(*used)
                        self._guest.tell_draws(self.progress.drawn)
        except OSError as error:
            raise NodeFault(error) from None

    def finish(self, printed: bytes) -> bytes:
        """Take what a call's attempt has printed, and return what the call has."""
        progress, self.progress = self.progress, None
        if not (progress and progress.printed.earlier):
            return printed
        return output.encode(progress.printed.whole(marshal.loads(printed) if printed else []))

    def _on_request(self, caller: FrameType) -> None:
        call, line = self.running, f"{caller.f_code.co_filename}:{caller.f_lineno}"
        if not (call and (unit := self.unit)) or errors.raised:
            return
        if os.getpid() != self._pid:
            problem = "it was called in a child process; call it in the task's own"
            os.write(2, f"tessel: {_describe(line, problem)}\n".encode(errors="replace"))
            return
        with self._lock, self._sandbox.view.table:
            try:
                self._check_caller(caller)
                self._save_if_affordable(call, unit[1])
            except Refusal as refusal:
                if str(refusal):
                    self.send(Unsaved(call.kind, _describe(line, str(refusal))))

    def _check_caller(self, caller: FrameType) -> None:
        """Only a task that asks for a checkpoint is ready to start from one."""
        if _is_in_inner_task(caller):
            raise Refusal(
                "its task runs inside another, which would start again from its own first line;"
                " call this task from the script"
            )
        thread = threading.current_thread()
        if (
            thread is not threading.main_thread()
            and _age(thread) > time.perf_counter() - self.began
        ):
            raise Refusal("an earlier call started this thread; call it in one of the task's own")

    def _save_if_affordable(self, call: Call, inputs: Inputs) -> None:
        if not (self.progress and self.progress.call is call):
            self.progress = _Progress(call)
        progress, began = self.progress, time.monotonic()
        progress.printed.mark(
            self._capture.so_far, lambda: progress.restored != files.survey(self._start(call))
        )
        self._credit = min(_BURST_SECONDS, self._credit + _SHARE * (began - self._credited_at))
        self._credited_at = began
        if not all(map(inputs.has, call.inputs)):  # Another attempt could not compare them.
            if time.perf_counter() - self.began > _WORTH_OWN_UNIT_SECONDS:
                self.send(Unsaved(call.kind, "", is_fused=True))
        elif self._credit > 0 or self._count < _FIRST_FEW:
            self._count += 1
            try:
                self._save(progress)
            finally:
                self._credit -= time.monotonic() - began

    def _save(self, progress: _Progress) -> None:
        call, sandbox, parts = progress.call, self._sandbox, list[Part]()
        began_ns = time.time_ns() - int((time.perf_counter() - self.began) * 10**9)
        try:
            sandbox.flush_open_files()
            self.gather()
            printed = progress.printed.to_store(self._capture.so_far())
            state, start = self._state_used(progress), self._start(call)
            changes, stock = files.take(start, began_ns, progress.stock, self._outbox, parts)
            if not any(changes[:2]):
                self._note_nothing(progress)
            # After the files, so that it has all that those were made from.
            found = findings.take(sandbox, start, self._viewer)
            read = variables.keys_read()
            index = marshal.dumps((self._key(call), changes, found, printed, read, *state)) + STAMP
            parts.insert(0, make_part([index], self._outbox))
            if self.running is not call:  # This is another thread, and the files are being stored.
                raise Refusal
            descriptor, sign = tempfile.mkstemp(dir=self._folder)
        except BaseException as error:
            remove_files(parts)
            if isinstance(error, OSError):
                text = str(error).replace(sandbox.view.root, "")
                raise Refusal(f"{text}; the task goes on without it") from None
            raise
        try:
            progress.stock = files.Stock()
            self.send(Save(call.ticket, call.fingerprint, parts, sorted(stock.extents), sign))
            if _await_sign(descriptor, sum(part.size for part in parts)) == KEPT:
                progress.stock = stock
        finally:
            os.close(descriptor)
            os.unlink(sign)

    def _start(self, call: Call) -> files.Start:
        skipped = self._temporaries[1] if self._temporaries[0] is call else set()
        return files.Start(self._sandbox, skipped.copy())

    def _state_used(
        self, progress: _Progress
    ) -> tuple[tuple[set[str], set[str], bytes], list[str]]:
        """A later attempt may not use that state again, and its files were made from it."""
        if (drawn := self._guest.draws_so_far()) is None:
            raise Refusal  # The call will have to run in the script.
        if (used := self._residue.uses_so_far()) is None:
            raise Refusal(
                "it uses a cached value that earlier calls have changed, and that cannot be stored;"
                " pass that as an argument"
            )
        return used, sorted({*drawn, *progress.drawn})

    def _note_nothing(self, progress: _Progress) -> None:
        """A loop may well begin with a checkpoint."""
        problem = (
            "the task has changed no file; have it write its state to one first. Variables,"
            " untracked paths and what `tempfile` has made are not stored"
        )
        is_again, progress.has_had_nothing = progress.has_had_nothing, True
        raise Refusal(problem * is_again)

    def _key(self, call: Call) -> int:
        """Limits are left out, so a call that has run out of time can go on with more."""
        assert self.unit
        (body, inputs), given = self.unit, self._sandbox.undeclared.given
        if not all(map(inputs.has, call.inputs)):
            return 0
        kind = replace(self._kinds[call.kind], memory=0, timeout=0.0, retries=0)
        own = offers.digest(
            [call], {call.kind: kind}, lambda v: inputs.identity(v)[1], is_loose=True
        )
        start = body.starts.get(call.ticket)
        old_files = {
            os.fsencode(path): content and sights.in_tree(content)
            for path, (content, _) in sorted(given.old_files.items())
        }
        locks = sorted(map(os.fsencode, given.locks))
        terms = own, kind.digest, kind.nodes, start and inputs.identity(start)[1], old_files, locks
        return xxhash.xxh3_64_intdigest(encode(terms) + os.fsencode(origin.directory))


def _describe(line: str, problem: str) -> str:
    return f"{line}: tessel.checkpoint() has stored nothing: {problem}"


def _is_in_inner_task(caller: FrameType) -> bool:
    """Only the call's own function is called by one of Tessel's."""
    return any(
        frame.f_back and not str(frame.f_back.f_globals.get("__name__")).startswith(_PACKAGE)
        for frame, _ in walk_stack(caller)
        if frame.f_code in variants.task_code or Entrance in map(type, frame.f_code.co_consts)
    )


def _age(thread: threading.Thread) -> float:
    """Return the least that it can be, in seconds."""
    with open(f"/proc/self/task/{thread.native_id}/stat", "rb") as file:
        ticks = int(file.read().rpartition(b")")[2].split()[19])
    return time.clock_gettime(time.CLOCK_BOOTTIME) - (ticks + 1) / os.sysconf("SC_CLK_TCK")


def _await_sign(descriptor: int, size: int) -> int:
    began = time.monotonic()
    while not (answer := os.fstat(descriptor).st_size):
        if (waited := time.monotonic() - began) > _WAIT_SECONDS + size / _WAIT_BYTES_A_SECOND:
            break
        time.sleep(min(0.001 + waited / 10, _LONGEST_POLL_SECONDS))
    return answer
