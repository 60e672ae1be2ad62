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


# The key comes first, so the part is not yet filled when the reader starts.
PART = """
    import array, io, sys, threading
    import numpy as np
    from tessel import ReadWrite, sync, task

    class Key:
        def __hash__(self):
            for pause in getattr(sys, "pauses", ()):
                pause()
            return 0

    @task
    def change(parts: ReadWrite[list]):
        part = parts[1]
        {change}

    def read():
        filling.wait()
        waits = "release", "_wait_until_filled"
        sys.setprofile(lambda frame, *_: frame.f_code.co_name in waits and asked.set())
        seen.append({look})
        asked.set()

    def pause_before_arrays(frame, *_):
        if frame.f_code.co_name == "_adopt_memory":
            filling.set()
            asked.wait()

    part, seen, filling, asked = {part}, [], threading.Event(), threading.Event()
    change(parts := [frozenset([Key()]), part])
    (reader := threading.Thread(target=read)).start()
    {pause}
    sync(parts)
    reader.join()
    print(seen)
"""
AT_KEY = "vars(sys)['pauses'] = filling.set, asked.wait"
PARTS = {
    "np.random.default_rng(0)": ("part.random()", "round(part.random(), 2)", 0.27, AT_KEY),
    "bytearray(1)": ("part[0] = 7", "part[0]", 7, AT_KEY),
    "array.array('i')": ("part.append(7)", "len(part)", 1, AT_KEY),
    "io.StringIO()": ("part.write('7')", "part.getvalue()", "7", AT_KEY),
    # Arrays are copied before anything else, with none of the user's code to pause in.
    "np.zeros(3)": ("part += 7", "int(part.sum())", 21, "sys.setprofile(pause_before_arrays)"),
}


@pytest.mark.parametrize("part", PARTS)
def test_reader_waits_until_a_compiled_part_is_filled(part, cluster, tmp_path):
    change, look, expected, pause = PARTS[part]
    script = PART.format(part=part, change=change, look=look, pause=pause)
    write_files(tmp_path, {"script.py": script})
    outcome = cluster.runner.run(tmp_path, timeout=60)
    assert (outcome.status, outcome.stdout) == (0, f"{[expected]}\n"), str(outcome)
