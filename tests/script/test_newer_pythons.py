"""Scripts that use what Python has gained since 3.11."""

import sys

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

PLACEHOLDER = """
@task
def label(name, year, suffix=""):
    return f"{name}-{year}{suffix}"
print(tessel.map(functools.partial(label, functools.Placeholder, 2000), ["ocean"], ["b"]))
"""
WRAPS = """
def model(dt: float, steps: int):
    return dt * steps
@task
def kinds():
    return typing.get_type_hints(functools.wraps(model)(lambda **settings: model(**settings)))
print(kinds())
"""
UNDEFINED = """
@task
def double(x: NeverImported):
    return 2 * x
print(double(2))
"""
BUFFER = """
class Grid:
    def __init__(self):
        self.cells = np.zeros(2)
    def __buffer__(self, flags):
        return memoryview(self.cells)
@task
def step(grid: ReadWrite[Grid]):
    grid.cells += 1
view = np.frombuffer(grid := Grid())
step(grid)
print(view)
"""
ALIAS = """
type Maybe[T] = T | None
type Swapped[A, B] = tuple[B, Maybe[A]]
@task
def step(log: Maybe[ReadWrite[list]], pair: Swapped[ReadWrite[list], WriteFile]):
    log.append(1), pair[1].append(2), Path(pair[0]).write_text("done")
step(log := [], pair := ("out", []))
print(log, pair)
"""


@pytest.mark.parametrize(
    ("minor", "source"),
    [(14, PLACEHOLDER), (14, WRAPS), (14, UNDEFINED), (12, BUFFER), (12, ALIAS)],
    ids=["placeholder", "wraps", "undefined", "buffer", "alias"],
)
def test_it_matches_the_oracle(minor, source, cluster, tmp_path):
    if sys.version_info < (3, minor):
        pytest.skip(f"it needs Python 3.{minor}")
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: with_imports(source)})
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)
