"""A Tessel script that a task runs."""

import itertools

from tests.support.scripts import EMBEDDED, SCRIPT, write_files

OUTER = """
    import subprocess, sys, tessel
    run = tessel.task(subprocess.check_output)
    print(tessel.sync(run([sys.executable, "inner.py"])), flush=True)
"""
INNER = "import tessel; print(tessel.sync(tessel.task(abs)(-2)))"


def test_its_task_does_not_depend_on_what_else_is_in_the_temporary_folder(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: OUTER, "inner.py": INNER})
    (temporary := tmp_path / "tmp").mkdir()
    numbers = itertools.count()
    with EMBEDDED.start(work, env={"TMPDIR": str(temporary), "TESSEL_SLOTS": "2"}) as script:

        def add_file_until_printed():
            (temporary / str(next(numbers))).touch()
            return script.stdout

        script.wait_for(add_file_until_printed, "the result")
        assert (script.wait(), script.stdout) == (0, "b'2\\n'\n"), str(script)
        assert "runs again" not in script.stderr, str(script)
