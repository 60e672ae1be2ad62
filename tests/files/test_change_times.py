"""The change times that a run leaves on the disk."""

import pytest

from tests.promises.snippets import run
from tests.support.scripts import EMBEDDED


@pytest.mark.parametrize("size", [1, 20 * 2**20])
@pytest.mark.parametrize("status", [0, 3])
def test_change_times_are_in_program_order_after_the_run(tmp_path, size, status):
    (tmp_path / "old").write_text("1")
    body = f"""
        from pathlib import Path

        def save(path, gate):
            while not os.path.exists(gate):
                time.sleep(0.01)
            Path(path).write_bytes(path.encode()[:1] * {size})

        @task
        def write(path: tessel.WriteFile, gate):
            save(path, gate)
            os.utime(path, (5, 5))

        gate = tessel.untracked(os.path.abspath("gate"))
        write("first", gate), write("old", gate)
        Path("own").touch()
        print(os.stat("own").st_mtime_ns)
        task(save)("undeclared", gate), write("quick", ".")
        Path("last").touch(), os.mkdir(gate)
        sys.exit({status})
    """
    outcome = run(EMBEDDED, tmp_path, body)
    assert outcome.status == status, str(outcome)
    names = "first", "old", "own", "undeclared", "quick", "last"
    found = [(tmp_path / name).stat() for name in names]
    times = [each.st_ctime_ns for each in found]
    assert times == sorted(set(times))
    assert (found[0].st_mtime, found[2].st_mtime_ns <= int(outcome.stdout)) == (5, True)
