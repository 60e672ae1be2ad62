"""What a failed task leaves for a notebook's later cells."""

import pytest

from tests.insight.test_notebooks import notebook  # noqa: F401


@pytest.mark.parametrize("cell", ["step(state, 'a')", "step(state, 'a'); print(state)"])
def test_state_outlives_a_failed_step(notebook, cell):  # noqa: F811
    notebook.run("@task\ndef step(state: ReadWrite[np.ndarray], dt): state += 1.0 * dt")
    notebook.run("state = np.zeros(1); step(state, 100)")
    assert notebook.finish(notebook.start(cell)).error == "TypeError"
    assert notebook.run("step(state, 1); print(state[0])").stdout == "101.0\n"


def test_a_failed_call_assigns_nothing(notebook):  # noqa: F811
    notebook.run("@task\ndef lower(x): return x - 1 + 0 // (x - 1)\nresult = lower(9)")
    for cell in "result = lower(1)", "x = 50\nfor _ in range(99): x = lower(x)", "new = lower(1)":
        assert notebook.finish(notebook.start(cell)).error == "ZeroDivisionError"
    assert notebook.run("print(result, x, 'new' in globals())").stdout == "8 1 False\n"


def test_a_name_whose_last_value_is_gone_can_be_assigned(notebook):  # noqa: F811
    notebook.run("@task(returns=2)\ndef step(state): return state + 1, 1 / (3 - state)\nstate = 0")
    notebook.finish(notebook.start("for year in range(6): state, flux = step(state)"))
    notebook.run("flux = 0")
    assert notebook.run("print(state, flux)").stdout == "3 0\n"


def test_a_refusal_fails_its_own_cell_and_no_other(notebook):  # noqa: F811
    notebook.run("@task\ndef draw(n):\n    np.random.seed(n)\n    return np.random.rand()")
    notebook.run("print(draw(1))")
    for _ in range(2):
        cell = notebook.finish(notebook.start("print(np.random.rand())"))
        assert (cell.error, cell.stdout) == ("Unfit", "")
        assert notebook.run("print(square(2))").stdout == "4\n"


def test_cells_print_after_the_job_has_stopped(notebook):  # noqa: F811
    assert notebook.finish(notebook.start("square.options(cores=1000)(1);")).error == "JobStopped"
    assert notebook.run("print('hello')").stdout == "hello\n"
