"""A notebook shows its tasks' figures and tables as it would those of plain functions."""

import pytest

from tests.insight.test_notebooks import kernel

SETUP = """
import time
import matplotlib.pyplot as plt
import pandas as pd
from IPython.display import HTML, clear_output

@task
def show(slope):
    time.sleep(0.3 / (1 + slope))
    print("before", slope)
    plt.plot([0, slope])
    plt.show()
    print("after", slope)

@task
def leave(slope):
    figure, axes = plt.subplots()
    axes.plot([0, slope])

@task
def give(slope):
    figure, axes = plt.subplots()
    axes.plot([0, slope])
    return figure

@task
def save(slope):
    figure, axes = plt.subplots()
    axes.plot([0, slope])
    figure.savefig(f"{slope}.png")
    plt.close(figure)

@task
def report(count):
    clear_output(wait=True)
    display({"application/json": {"keys": {count: 1}.keys()}}, raw=True)
    display(pd.DataFrame({"count": [count]}))
    display(HTML("old"), display_id="status").update(HTML("new"))
"""
#: Each with the number of rich outputs in its cells.
NOTEBOOKS = {
    "usual": (
        ["for i in range(3): show(i)", "for i in range(2): save(i)", "report(1); print('end')"],
        [3, 0, 5],
    ),
    "between the cell's own": (
        ["show(1); plt.plot([5, 4]); plt.show(); show(2); display(HTML('own')); show(3);"],
        [5],
    ),
    "left open": (
        [
            "leave(1); leave(2); print('end')",
            "plt.plot([3, 1]);",
            "leave(3); plt.close('all')",
            "leave(4); plt.close(); leave(5);",
            "plt.ioff(); leave(6);",
        ],
        [2, 1, 0, 1, 0],
    ),
    "returned": (["print(give(1).get_dpi())", "f = give(2); f.get_dpi(); plt.close(f)"], [1, 0]),
    "a bundle that cannot be copied": (
        ["show(1); display({'application/json': {'names': {'a': 1}.keys()}}, raw=True)"],
        [2],
    ),
    "other formats": (
        [
            "%config InlineBackend.figure_format = 'retina'\nshow(1);",
            "%matplotlib inline\nshow(1);",
            "from matplotlib_inline.backend_inline import set_matplotlib_formats as use\n"
            "use('jpeg', dpi=30); show(1); use('png'); show(1);",
        ],
        [1, 1, 2],
    ),
    "no inline backend": (["plt.switch_backend('agg'); show(1); leave(1);"], [0]),
}


@pytest.mark.parametrize("name", NOTEBOOKS)
def test_cells_show_what_they_would_line_by_line(name, tmp_path):
    (cells, counts), shown = NOTEBOOKS[name], []
    for number, header in enumerate(["task = lambda f: f", "from tessel import task"]):
        (folder := tmp_path / str(number)).mkdir()
        with kernel(folder, TESSEL_SLOTS="2") as notebook:
            notebook.run(header + SETUP)
            shown.append([notebook.run(cell).shown for cell in cells])
    assert [sum(type(each) is tuple for each in cell) for cell in shown[0]] == counts
    assert shown[1] == shown[0]
