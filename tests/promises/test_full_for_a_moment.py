"""A disk that something else fills for a moment, while a task runs, costs only time."""

from tests.promises.snippets import run
from tests.promises.test_limits import cramped  # noqa: F401
from tests.support.scripts import EMBEDDED

HELPERS = """
        import contextlib, resource
        from pathlib import Path

        def first_time():
            mark = tessel.untracked(Path(sys.argv[1], "tried"))
            return not mark.exists() and not mark.touch()
"""


def test_a_task_is_not_blamed_for_a_write_that_found_no_room(cramped, tmp_path):  # noqa: F811
    body = """
        @task
        def save(path: tessel.WriteFile):
            with contextlib.ExitStack() as stack:
                if first_time():
                    for drive in filter(os.path.ismount, Path(sys.argv[1], "drives").iterdir()):
                        stack.callback(os.remove, tessel.untracked(drive / "ballast"))
                        os.system(f"cat /dev/zero > {drive}/ballast 2> /dev/null")
                Path(path).write_text("whole")

        save("out.txt")
        print(open("out.txt").read())
    """
    outcome = run(cramped, tmp_path / "job", HELPERS + body, args=[tmp_path])
    assert (outcome.status, outcome.stdout) == (0, "whole\n"), str(outcome)


def test_an_attempt_whose_output_found_no_room_prints_nothing(tmp_path):
    body = """
        @task
        def make(number):
            print("made", number)
            # Only its first attempt is left unable to store a large output.
            limit = 1000 if number == 0 and first_time() else resource.RLIM_INFINITY
            resource.setrlimit(resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            return np.ones(500_000)

        print(sum(int(array[0]) for array in tessel.sync([make(n) for n in range(40)])))
    """
    outcome = run(EMBEDDED, tmp_path / "job", HELPERS + body, args=[tmp_path])
    assert outcome.stdout.splitlines() == [*(f"made {n}" for n in range(40)), "40"], str(outcome)
