"""A task's digest follows its meaning, and nodes with other software are refused."""

import marshal
import subprocess
import sys

import pytest

from tessel.values.setup import make_setup

SCRIPT = """
import dataclasses
SCALE = 2
@dataclasses.dataclass
class State:
    heat: float = 0.0
    def warm(self, by):
        self.heat += by * SCALE
def helper(x, power=2):
    for step in range(3):
        if x > step: x, power = power, x
    return x ** power
def unrelated():
    return 1
def run(x):
    state = State()
    state.warm(helper(x))
    return [state.heat for _ in {"a", "b"}]
"""
PRINT_DIGEST = """
from tessel.ambient import state
from tessel.values.calls import Packer
class Link:
    drop = submit = end_call = lambda *_: 0
    def define(self, kind): print(kind.digest)
Packer(Link(), lambda value: None, lambda *_: None, state.current).task(run).submit(0, (1,))
"""


def digest(source):
    return subprocess.check_output([sys.executable, "-c", source + PRINT_DIGEST])


@pytest.fixture(scope="module")
def original():
    return digest(SCRIPT)


def test_cosmetic_edits_keep_the_digest(original):
    edited = (
        SCRIPT.replace("import dataclasses", "# A comment.\n\n\nimport dataclasses\nf = lambda: 0")
        .replace("def helper(x, power=2):", 'def helper(x: int, power=2):\n    """Explains."""')
        .replace(
            "if x > step: x, power = power, x", "if x > step:\n            x, power = (\npower,\nx)"
        )
        .replace("class State:", 'class State:\n    """Explains."""')
        .replace("return 1", "return 2")
    )
    assert digest(edited) == original


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ("SCALE = 2", "SCALE = 2.0"),
        ("power=2", "power=3"),
        ("x > step", "x >= step"),
        ("heat += by", "heat -= by"),
        ("float = 0.0", "float = -0.0"),
        ('"b"', '"c"'),
    ],
)
def test_real_edits_change_the_digest(original, old, new):
    assert digest(SCRIPT.replace(old, new)) != original


def prepare_node(position, claim):
    """Get a node ready for a script that differs from this process in one part of its setup."""
    payload = list(marshal.loads(make_setup().payload))
    payload[position] = claim
    source = """if 1:
        import sys
        from tessel.protocol.work import Setup
        from tessel.worker.executor import prepare
        prepare(Setup({}, sys.stdin.buffer.read()))
    """
    return subprocess.run(
        [sys.executable, "-c", source], input=marshal.dumps(tuple(payload)), capture_output=True
    )


@pytest.mark.parametrize(
    ("position", "claim", "message"),
    [
        (1, "CPython 3.0.1", "runs on CPython 3.0.1, but"),
        (2, {"numpy": "0.9"}, "has numpy 0.9, but"),
    ],
)
def test_node_with_other_software_is_refused(position, claim, message):
    node = prepare_node(position, claim)
    assert node.returncode != 0
    assert message in node.stderr.decode()
