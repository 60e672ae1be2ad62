"""Runs inside a script, and lets a seed order all that touches the user's folders.

The *actors* are the script's thread, the one that shows outputs, the one that retires tasks, and a
task that asks before each of its steps. Only one runs at a time. A thread can lose its turn at any
line of `tessel.paths` or of retirement, and is likeliest to just after it has changed the disk.
"""

import gc
import math
import random
import select
import socket
import sys
import threading
import time
from traceback import walk_stack

from tessel.script import engine

# How long to wait for the cluster before another actor goes on. It can change only the order.
PATIENCE_SECONDS = 3.0
CHANGES = {f"os.{each}" for each in "rename link symlink remove mkdir rmdir utime chmod".split()}  # noqa: SIM905
LOCKS = type(threading.Lock()), type(threading.RLock())
NAMES = "script", "show", "retire", "task"
PACKAGES = "tessel.paths", "tessel.script.retirement", "tessel.undo"  # Their locks are replaced.
FOLDERS = "/tessel/paths/", "/tessel/script/retirement/"


class Lock:
    """An actor that finds it taken gives up its turn."""

    def __init__(self, lock, scheduler):
        self._lock, self._scheduler, self._depth = lock, scheduler, 0

    def acquire(self, blocking=True):
        while not self._lock.acquire(blocking and not self._scheduler.actor):
            if not blocking:
                return False
            self._scheduler.pause(until=lambda: not self._depth)
        self._depth += 1
        return True

    def release(self, *_):
        self._depth -= 1
        self._lock.release()

    __enter__, __exit__ = acquire, release


class Scheduler:
    def __init__(self, address):
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(address)
        self._listener.listen()
        self._task = None  # Its connection, while it waits for a turn.
        self._ticket = 0  # The task's.
        self._own = threading.local()
        self._turns = {name: threading.Semaphore(0) for name in NAMES}
        self._waiting = {}  # By thread, what it needs to go on.
        self._is_retiring = self._has_changed = False
        self.begin(0, ())
        session = engine.get()
        self._files, self._link, self._retirer = session._files, session._link, session._retirer
        self._take_over()

    @property
    def actor(self):
        return getattr(self._own, "name", None)

    def begin(self, seed, plan):
        """Start a scene. A `plan` names the actors in turn, and no thread is interrupted."""
        self._random, self._plan, self.order = random.Random(seed), list(plan), []
        self._weights = {name: self._random.choice([1, 4, 16]) for name in NAMES}
        self._odds = self._random.choice([(0, 0.5), (0.002, 0.2), (0.02, 0.3)]) * (not plan)

    def expect_task(self):
        self._ticket = self._link.next_ticket

    def end(self):
        self._link.wait()
        self._ticket = 0

    def pause(self, until=lambda: True):
        """Let the seed choose who goes on. Return once that is this thread again."""
        name, self._own.name = self.actor, None
        self._waiting[name] = until
        self._hand_on()
        self._turns[name].acquire()
        self._own.name = name

    def _take_over(self):
        shower, retirer, link, locks = self._files._shower, self._retirer, self._link, {}
        for each in gc.get_objects():
            if str(type(each).__module__).startswith(PACKAGES):
                for name, value in list(getattr(each, "__dict__", {}).items()):
                    if isinstance(value, LOCKS):
                        setattr(each, name, locks.setdefault(value, Lock(value, self)))
        shower._thread = threading.Thread(target=self._show, name="tessel-show", daemon=True)
        self._waiting["show"] = self._may_show
        shower._thread.start()
        self._retire_batch, retirer._retire = retirer._retire, self._retire
        past = retirer._past
        past.await_entry = lambda ticket: self.pause(until=lambda: past._history.entered >= ticket)
        self._wait_for_master, link._wait = link._wait, self._wait
        sys.addaudithook(self._hear)
        self._own.name = "script"
        sys.settrace(self._trace_call)

    def _join(self, name):
        self._turns[name].acquire()
        self._own.name = name
        sys.settrace(self._trace_call)

    def _may_show(self):
        shower = self._files._shower
        is_due = shower._noticed and shower._noticed[0][0] < shower._ask_cleared()
        return not shower._is_closed and (shower._new or shower._due or is_due)

    def _show(self):
        self._join("show")
        while True:
            self._files._shower.take_turn(math.inf)
            self.pause(until=self._may_show)

    def _retire(self, batch):
        self._waiting["retire"], self._is_retiring = lambda: True, True
        self._join("retire")
        try:
            self._retire_batch(batch)
        finally:
            self._is_retiring, self._own.name = False, None
            threading.Thread(target=self._hand_on, daemon=True).start()  # It may be next itself.

    def _wait(self, condition, **how):
        """The master soon answers a request, unless it is for a value that other actors hold up."""
        if self.actor and not condition():
            callers = {each.f_code.co_name: each for each, _ in walk_stack(sys._getframe())}
            is_withheld = "fetch" in callers and not callers["fetch"].f_locals["early"]
            may_depend = "wait" in callers or (is_withheld and not self._is_settled())
            if may_depend or not self._comes(condition):
                self.pause(until=lambda: condition() or self._link._stopped)
        self._wait_for_master(condition, **how)

    def _hear(self, event, _):
        self._has_changed |= event in CHANGES

    def _trace_call(self, frame, *_):
        file = frame.f_code.co_filename
        is_watched = self.actor and self._odds and any(map(file.__contains__, FOLDERS))
        return self._trace_line if is_watched and not file.endswith("retirer.py") else None

    def _trace_line(self, frame, event, _):
        if event == "line" and self._odds:
            odds, self._has_changed = self._odds[self._has_changed], False
            if self._random.random() < odds:
                self.order.append(f"({frame.f_code.co_name}:{frame.f_lineno})")
                self.pause()
        return self._trace_line

    def _hand_on(self):
        while (name := self._choose()) == "task":
            self._task.sendall(b"!")
            if not self._task.recv(1):
                self._task.close()
                self._task = None
        del self._waiting[name]
        self._turns[name].release()

    def _choose(self):
        self._comes(self._is_still)
        while not (ready := self._ready()):
            time.sleep(0.001)
        if self._plan and self._plan[0] in ready:
            name = self._plan.pop(0)
        elif self._plan:
            name = ready[0]
        else:
            (name,) = self._random.choices(ready, [self._weights[each] for each in ready])
        self.order.append(name)
        return name

    def _ready(self):
        waiting = self._waiting | {"task": self._is_task_waiting}
        return [name for name in NAMES if name in waiting and waiting[name]()]

    def _is_task_waiting(self):
        if not self._task and select.select([self._listener], [], [], 0)[0]:
            self._task, _ = self._listener.accept()
            self._task.recv(1)
        return bool(self._task)

    def _is_settled(self):
        return self._link.settled >= self._link.next_ticket

    def _is_still(self):
        """Whether nothing more will happen until an actor goes on."""
        if self._is_settled() or self._is_retiring or self._link._stopped:
            return True
        return self._link.settled >= self._ticket and self._is_task_waiting()

    def _comes(self, condition):
        end = time.monotonic() + PATIENCE_SECONDS
        while not condition() and time.monotonic() < end:
            time.sleep(0.0005)
        self.order += [] if condition() else ["(too late)"]
        return condition()
