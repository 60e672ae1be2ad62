"""A signal's exception, which the script catches, leaves its files watched and no lock held."""

import itertools
import sys
import threading

from tessel.system.conditions import Condition, Event, call_holding
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import contextlib, os, signal, threading, tessel
from tessel.intercept.observer import paused
from tessel.paths.hooks import unwatched
from tessel.system.conditions import Condition

def interrupt(*_):
    raise TimeoutError

@tessel.task
def write(path: tessel.WriteFile):
    with open(path, "w") as file:
        file.write("new")

signal.signal(signal.SIGALRM, interrupt)
locks = threading.RLock(), Condition()
for manager in [unwatched, paused(), threading.Lock(), *locks] * 200:
    with contextlib.suppress(TimeoutError):
        signal.setitimer(signal.ITIMER_REAL, 1e-4)
        for _ in iter(int, 1):
            with manager:
                pass
    assert not getattr(manager, 'locked', bool)()
assert not any(lock._is_owned() for lock in locks)
write("result")
with open("rows", "a") as rows:
    print(unwatched.depth, open("result").read(), file=rows)
assert not os.path.exists("../stop")
"""


def test_signals_in_tessels_own_blocks(cluster, tmp_path):
    files = {SCRIPT: SOURCE, "result": "old", "../stop": ""}
    write_files(work := tmp_path / "work", files)
    assert "AssertionError" in cluster.runner.run(work).stderr
    (tmp_path / "stop").unlink()
    outcome = cluster.runner.run(work)
    assert (outcome.status, (work / "rows").read_text()) == (0, "0 new\n"), str(outcome)


def interrupt_everywhere(deed):
    """Do it again and again, with an exception at each point where Python runs handlers."""

    def interrupt(frame, event, subject):
        if getattr(subject, "__name__", "") == "__enter__":
            return  # Only Python 3.14 has this point, and `script.start.interrupts` removes it.
        if event in ("call", "c_return") and next(points) == point:
            raise KeyboardInterrupt

    for point in itertools.count():
        points = itertools.count()
        try:
            sys.setprofile(interrupt)
            deed()
            sys.setprofile(None)
        except KeyboardInterrupt:
            yield point
        else:
            return


def test_the_locks_for_a_fork_are_released_wherever_the_signal_comes():
    locks, held = [threading.RLock(), Condition(), threading.RLock()], []

    def look():
        held[:] = [lock._is_owned() for lock in locks]

    for point in interrupt_everywhere(lambda: call_holding(locks, 1, look)):
        assert not any(lock._is_owned() for lock in locks), point
    assert held == [True] * 3


def test_a_busy_lock_prevents_the_deed_and_frees_the_others():
    first, busy = threading.Lock(), threading.Lock()
    with busy:
        assert call_holding([first, busy], 0, lambda: "done") is None
        assert (first.locked(), busy.locked()) == (False, True)


def test_a_lock_that_a_fork_has_reset_does_not_keep_the_others():
    reset, last = threading.Lock(), threading.Lock()
    call_holding([reset, last], 1, reset._at_fork_reinit)
    assert not last.locked()


def test_an_event_can_be_set_again_wherever_the_signal_comes():
    event = Event()
    for point in interrupt_everywhere(event.set):
        assert not event._cond._lock.locked(), point
    assert event.is_set()


IN_A_MESSAGE = """
import signal, sys, tessel

@tessel.task
def double(number):
    return 2 * number

def press(frame, *_):
    if frame.f_code.co_name == "append_frame" and getattr(frame.f_locals["message"], "calls", None):
        sys.setprofile(None)
        for _ in sys.argv[1:]:
            sys.call_tracing(signal.raise_signal, (signal.SIGINT,))

signal.signal(signal.SIGINT, signal.default_int_handler)
tessel.sync(double(0))
assert signal.getsignal(signal.SIGINT) is signal.default_int_handler
sys.setprofile(press)
try:
    while True:
        tessel.sync(double(1))
except KeyboardInterrupt:
    print(tessel.sync(double(50)))
"""


def test_ctrl_c_waits_for_the_end_of_a_message(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: IN_A_MESSAGE})
    outcome = cluster.runner.run(tmp_path, args=["once"])
    assert (outcome.status, outcome.stdout) == (0, "100\n"), str(outcome)


def test_a_second_one_does_not(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: IN_A_MESSAGE})
    outcome = cluster.runner.run(tmp_path, args=["once", "again"])
    assert outcome.status == 1 and "cut a message short" in outcome.stderr, str(outcome)


UNCHANGED = """
import ctypes, signal, traceback, tessel

signal.signal(signal.SIGINT, signal.default_int_handler)
libc = ctypes.CDLL(None)
libc.signal.restype = ctypes.c_void_p
pythons = libc.signal(signal.SIGINT, libc.abs)
tessel.sync(tessel.task(lambda: 1)())
signal.raise_signal(signal.SIGINT)
print("the compiled handler has had it")
libc.signal(signal.SIGINT, ctypes.c_void_p(pythons))
try:
    signal.raise_signal(signal.SIGINT)
except KeyboardInterrupt as error:
    print([frame.name for frame in traceback.extract_tb(error.__traceback__)])
"""


def test_elsewhere_it_is_as_in_plain_python(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: UNCHANGED})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == "the compiled handler has had it\n['<module>']\n", str(outcome)


def test_a_wait_ends_with_its_lock_wherever_the_signal_comes():
    condition = Condition()

    def wait():
        with condition:
            condition.wait(0)

    for point in interrupt_everywhere(wait):
        assert not condition._is_owned(), point
