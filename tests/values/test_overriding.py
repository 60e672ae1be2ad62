"""Which changes to another module make an import `Unfit`, if a task may skip it."""

import tracemalloc
import types
from contextlib import nullcontext

import numpy as np
import pytest

from tessel.cpython.bytecode import summarize
from tessel.values import errors, imports, overriding

PHYSICS = """
import argparse, collections, dataclasses, numpy, pandas, pathlib, types
@dataclasses.dataclass(slots=True)
class Slotted:
    g: float = 9.8
class Planet:
    g = 9.8
simple, parsed = types.SimpleNamespace(g=9.8), argparse.Namespace(g=9.8)
slotted, planet, ordered, values = Slotted(), Planet(), collections.OrderedDict(g=9.8), [9.8]
cache, folder = None, pathlib.Path("out")
array, frame = numpy.ones(2), pandas.DataFrame({"g": [9.8]})
"""
SETTINGS = "simple.g", "parsed.g", "slotted.g", "planet.g", "Planet.g", "ordered['g']", "values[0]"
SETTINGS += "cache", "ordered['new']", "array[0]", "frame['g']"
HARMLESS = "str(folder)", "frame.sum()", "array.sum()", "import json", "simple.g = simple.g"


@pytest.mark.parametrize("line", [*(f"{each} = 3.7" for each in SETTINGS), *HARMLESS])
def test_only_a_change_counts(line, monkeypatch):
    exec(PHYSICS, vars(physics := types.ModuleType(__name__)))
    monkeypatch.setattr(imports, "loaded_modules", lambda: [physics])
    monkeypatch.setattr(overriding, "is_user_class", lambda cls: cls.__module__ == __name__)
    monkeypatch.setattr(errors, "on_unfit", lambda error: error)
    outcome = nullcontext() if line in HARMLESS else pytest.raises(errors.Unfit, match="`mars`")
    with outcome, overriding.refused("mars"):
        exec(line, vars(physics))


@pytest.mark.parametrize(
    ("body", "is_sure"),
    [
        ("if x: raise ValueError\n import m", True),
        ("for _ in x: pass\n try: import m\n except OSError: return", True),
        ("with x: print()\n import m\n yield", True),
        ("if x: import m", False),
        ("if x: return 1\n import m", False),
        ("for _ in x: import m", False),
        ("try: x()\n except OSError: import m", False),
        ("def inner(): import m", False),
    ],
)
def test_an_import_is_sure_if_no_way_to_a_return_skips_it(body, is_sure):
    exec(f"def function(x):\n {body}", names := {})
    assert ("m" in summarize(names["function"].__code__).sure_imports) == is_sure


def test_large_arrays_are_not_copied(monkeypatch, tmp_path):
    data = types.ModuleType("data")
    data.held, data.mapped = np.ones(10**7), np.memmap(tmp_path / "file", mode="w+", shape=10**8)
    monkeypatch.setattr(imports, "loaded_modules", lambda: [data])
    tracemalloc.start()
    try:
        with overriding.refused("plots"):
            pass
        assert tracemalloc.get_traced_memory()[1] < 10**7
    finally:
        tracemalloc.stop()
