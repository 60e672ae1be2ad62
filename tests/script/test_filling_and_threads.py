"""No thread finds an object half filled by another thread's sync."""

from tests.support.scripts import write_files

# The filling goes on once the reader has an answer, or has got as far as waiting for one.
SCRIPT = """
    import sys, threading
    from tessel import ReadWrite, sync, task

    class Grid:
        def __init__(self):
            self.year = 0

        def __setstate__(self, state):
            for pause in getattr(sys, "pauses", ()):
                pause()
            vars(self).update(state)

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
