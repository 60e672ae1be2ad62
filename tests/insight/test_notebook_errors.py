"""What a failed task leaves for a notebook's later cells."""

import pytest

from tests.insight.test_notebooks import notebook  # noqa: F401


@pytest.mark.parametrize("cell", ["step(state, 'a')", "step(state, 'a'); print(state)"])
def test_state_outlives_a_failed_step(notebook, cell):  # noqa: F811
    notebook.run("@task\ndef step(state: ReadWrite[np.ndarray], dt): state += 1.0 * dt")
    notebook.run("state = np.zeros(1); step(state, 100)")
    assert notebook.finish(notebook.start(cell)).error == "TypeError"
    assert notebook.run("step(state, 1); print(state[0])").stdout == "101.0\n"
