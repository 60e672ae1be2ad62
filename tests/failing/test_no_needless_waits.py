"""Calls stay parallel under blocks that cannot catch their exceptions."""

import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, write_files

PRELUDE = """
import contextlib
PLACE = tessel.untracked("..")
@task
def meet(m):
    Path(PLACE, f"here{m}").touch()
    for _ in range(3000):
        if Path(PLACE, f"here{1 - m}").exists(): return "met"
        time.sleep(0.02)
def main(): print([meet(m) for m in range(2)])
"""
BLOCKS = {
    "finally": "try: main()\nfinally: os.getpid()",
    "interrupt": "try: main()\nexcept KeyboardInterrupt: print('stopped')",
    "handler": "try: 1 / 0\nexcept ZeroDivisionError: main()",
    "files": "with open('log', 'w'), tempfile.TemporaryDirectory(), np.errstate(): main()",
    "wrappers": """
        from unittest import mock
        with mock.patch("math.tau", 6): main()
    """,
    "stack": """
        with contextlib.ExitStack() as stack:
            stack.enter_context(open("log", "w")), stack.callback(os.getpid)
            main()
    """,
    "timer": """
        @contextlib.contextmanager
        def timed():
            try: yield
            finally: time.time()
        timed()(main)()
    """,
    "look-up": """
        class Members:
            def __getitem__(self, m): return meet(m)
            @property
            def second(self): return self[1]
        print([Members()[0], Members().second])
    """,
    "click": """
        import click
        if __name__ == "__main__":
            sys.exit(click.command()(main)())
    """,
}


@pytest.mark.parametrize("name", BLOCKS)
def test_calls_run_at_the_same_time(name, cluster, tmp_path):
    source = with_imports(PRELUDE + textwrap.dedent(BLOCKS[name]))
    write_files(tmp_path / "work", {SCRIPT: source})
    outcome = cluster.runner.run(tmp_path / "work")
    assert outcome.stdout == "['met', 'met']\n", str(outcome)
