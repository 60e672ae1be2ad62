"""Searches of the heap, while other threads run.

In Python 3.11 any allocation may start the collector, whose callbacks let another thread in.
"""

import pytest

from tests.support.scripts import PYTHON, SCRIPT, write_files

THREAD_RETURNS_IN_A_COLLECTION = """
    import gc, threading
    from tessel.objects.renaming.census import search_heap

    class Wanted:
        pass

    def pause(here, leave):
        first, second = Wanted(), bytes(1000)
        here.release()
        leave.acquire()

    def work(here, leave):
        pause(here, leave)
        here.release()
        leave.acquire()

    def search(allocations):
        here, leave, moves = threading.Lock(), threading.Lock(), [1]
        here.acquire(), leave.acquire()
        thread = threading.Thread(target=work, args=(here, leave))
        thread.start()
        here.acquire()

        def move_thread(*_):
            if moves and moves.pop():
                leave.release()
                here.acquire()

        wanted = Wanted()
        gc.collect()
        gc.callbacks.append(move_thread)
        gc.set_threshold(allocations)
        found = search_heap({Wanted})
        gc.set_threshold(700)
        gc.callbacks.remove(move_thread)
        move_thread()
        leave.release()
        thread.join()
        return wanted in found

    gc.freeze()  # Keeps the searches short.
    print(all(map(search, range(1, 40))))
"""

THREAD_FILLS_A_TUPLE = """
    import gc, sys, threading
    from tessel.objects.renaming import pointers
    from tessel.objects.renaming.census import search_heap

    def fill():
        def items():
            ready.set()
            leave.acquire()
            yield 1

        made.append(tuple(items()))

    def run(look, ending_at):
        def end_thread(frame, event, argument):
            if next(steps, None) == ending_at:
                leave.release()
                thread.join()

        steps, thread = iter(range(ending_at + 1)), threading.Thread(target=fill)
        ready.clear()
        thread.start()
        ready.wait()
        sys.setprofile(end_thread)
        look()
        sys.setprofile(None)
        while thread.is_alive():
            end_thread(None, None, None)

    ready, leave, made = threading.Event(), threading.Lock(), []
    leave.acquire()
    gc.freeze()
    for look in lambda: search_heap({set}), lambda: pointers.point_into([made]), gc.collect:
        for step in range(20):
            run(look, step)
    print(made == [(1,)] * 60)
"""


@pytest.mark.parametrize(
    "source", [THREAD_RETURNS_IN_A_COLLECTION, THREAD_FILLS_A_TUPLE], ids=["returns", "fills"]
)
def test_search_is_safe_whenever_another_thread_runs(source, tmp_path):
    write_files(tmp_path, {SCRIPT: source})
    outcome = PYTHON.run(tmp_path, env={"PYTHONMALLOC": "debug"})
    assert (outcome.status, outcome.stdout) == (0, "True\n"), str(outcome)


INTERRUPTED_COLLECTION = """
    import gc, signal, sys
    import tessel

    @tessel.task
    def grow(items: tessel.ReadWrite[list]):
        items.append(1)

    def interrupt(event, _, times=[1]):
        if event == "gc.get_objects" and times and times.pop():
            signal.raise_signal(signal.SIGINT)

    signal.signal(signal.SIGINT, signal.default_int_handler)
    items = [0]
    grow(items)
    tessel.sync(items)
    try:
        sys.addaudithook(interrupt)
        gc.collect()
        for _ in range(1000):
            pass
    except KeyboardInterrupt:
        print("interrupted")
"""


def test_ctrl_c_is_not_lost_in_a_collection(tmp_path):
    write_files(tmp_path, {"script.py": INTERRUPTED_COLLECTION})
    outcome = PYTHON.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "interrupted\n"), str(outcome)
