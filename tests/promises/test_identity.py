"""A resume takes a call for an earlier one exactly when it is the same. Tasks here are random."""

import pytest

from tests.promises.snippets import run


def test_equal_calls_of_a_random_task_stay_distinct_across_a_resume(cluster, tmp_path):
    body = """
        @task
        def draw():
            return os.urandom(8).hex()

        print(*tessel.sync([draw() for _ in range(1000)]), flush=True)
        raise RuntimeError("stopping here leaves the job unfinished")
    """
    first, second = (run(cluster.runner, tmp_path, body) for _ in range(2))
    assert len(set(first.stdout.split())) == 1000
    assert second.stdout == first.stdout


def test_old_readers_of_a_task_that_ran_again_are_not_skipped(cluster, tmp_path):
    """The reader's code, place and input version all still match, but not its input's attempt."""
    body = """
        @task
        def draw(edition):
            return os.urandom(8).hex()

        @task
        def echo(text):
            return text

        drawn = draw(EDITION)
        print(*tessel.sync([drawn, echo(echo(drawn))]), flush=True)
        raise RuntimeError("stopping here leaves the job unfinished")
    """
    for edition in "1", "2", "1":
        drawn, echoed = run(
            cluster.runner, tmp_path, body.replace("EDITION", edition)
        ).stdout.split()
        assert drawn == echoed


@pytest.mark.parametrize("earlier_calls", [0, 10])
def test_the_moment_of_a_garbage_collection_changes_nothing(earlier_calls, cluster, tmp_path):
    body = """
        @task
        def perturb(state: ReadWrite[dict]):
            state["data"][0] = int.from_bytes(os.urandom(4))

        gc.set_threshold(10**9)  # So that the collector runs only when this test says.
        for _ in range(int(sys.argv[1])):
            shared = np.zeros(1000)
            perturb({"data": shared})
        state = {"data": np.zeros(1000)}
        garbage = [state["data"]]
        garbage.append(garbage)
        gc.collect()  # It is now old.
        del garbage
        if sys.stdin.read():
            gc.collect()
        perturb(state)
        print(tessel.sync(state)["data"][0], flush=True)
        raise RuntimeError("stopping here leaves the job unfinished")
    """
    first, second = (
        run(cluster.runner, tmp_path, body, args=[earlier_calls], stdin=text)
        for text in ("", "collect")
    )
    assert float(first.stdout) > 0
    assert second.stdout == first.stdout
