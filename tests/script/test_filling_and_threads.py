"""No thread finds an object half filled by another thread's sync."""

import pytest

from tests.support.scripts import write_files

# The filling goes on once the reader has an answer, or has got as far as waiting for one.
SCRIPT = """
    import sys, threading
    from tessel import ReadWrite, sync, task

    class Grid:
        def __init__(self):
            self.keys, self.year = frozenset([Key()]), 0

    class Key:
        def __hash__(self):
            for pause in getattr(sys, "pauses", ()):
                pause()
            return 0

    @task
    def step(grid: ReadWrite[Grid]):
        grid.year += 1

    def read():
        filling.wait()
        sys.setprofile(lambda frame, *_: frame.f_code.co_name == "get" and asked.set())
        years.append(getattr(grid, "year", None))
        asked.set()

    grid, years, filling, asked = Grid(), [], threading.Event(), threading.Event()
    step(grid)
    (reader := threading.Thread(target=read)).start()
    vars(sys)["pauses"] = filling.set, asked.wait
    sync(grid)
    reader.join()
    print(years, "__getattribute__" in vars(Grid))
"""


def test_reader_waits_until_the_object_is_filled(cluster, tmp_path):
    write_files(tmp_path, {"script.py": SCRIPT})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "[1] False\n"), str(outcome)


# The container's new item is made again as it is decoded, which starts the reader.
CONTAINER = """
    import collections, sys, threading, types
    from tessel import ReadWrite, sync, task

    class Key:
        def __hash__(self):
            for pause in getattr(sys, "pauses", ()):
                pause()
            return 0

    @task
    def add(items: ReadWrite):
        new = frozenset([Key()])
        {}

    def read():
        filling.wait()
        sys.setprofile(lambda frame, *_: frame.f_code.co_name in ("release", "get") and asked.set())
        sizes.append(items.size if hasattr(items, "size") else len(items))
        asked.set()

    items, sizes, filling, asked = {}, [], threading.Event(), threading.Event()
    add(items)
    (reader := threading.Thread(target=read)).start()
    vars(sys)["pauses"] = filling.set, asked.wait
    sync(items)
    reader.join()
    print(sizes)
"""
ADDITIONS = {
    "[]": "items.append(new)",
    "{}": "items[0] = new",
    "set()": "items.add(new)",
    "collections.deque()": "items.append(new)",
    "collections.OrderedDict()": "items[0] = new",
    "types.SimpleNamespace(size=0)": "items.new, items.size = new, 1",
}


@pytest.mark.parametrize("empty", ADDITIONS)
def test_reader_waits_until_a_built_in_container_is_filled(empty, cluster, tmp_path):
    write_files(tmp_path, {"script.py": CONTAINER.format(ADDITIONS[empty], empty)})
    outcome = cluster.runner.run(tmp_path, timeout=20)
    assert (outcome.status, outcome.stdout) == (0, "[1]\n"), str(outcome)
