"""Only a program that could print to the script's standard output makes calls wait."""

import pytest

from tests.promises.snippets import run


@pytest.mark.parametrize(
    "start",
    [
        "helper = subprocess.Popen(['cat'], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)",
        "subprocess.run(['true'])",
        "lock = multiprocessing.get_context('spawn').Lock()",
    ],
    ids=["redirected", "ended", "tracker"],
)
def test_calls_go_on_beside_a_program_that_cannot_print(cluster, tmp_path, start):
    body = f"""
        import multiprocessing, subprocess

        @task
        def member(gate):
            while not os.path.exists(gate):
                time.sleep(0.01)

        {start}
        member(gate := tessel.untracked(os.path.abspath("gate")))
        os.mkdir(gate)
    """
    assert run(cluster.runner, tmp_path, body).status == 0
