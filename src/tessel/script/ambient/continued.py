"""The state that a task's code may go on from, told from its text; see `relays`."""

import ast
import re
import sys

from tessel.ambient.variables import SETTERS
from tessel.script.ambient.names import Text, last

_SEEDS = re.compile(r"seed|set_?state|set_bit_generator")
_NO_DRAW = re.compile(r"[A-Z].*|default_rng|get_?state|get_bit_generator")
#: Libraries' functions and methods that draw from NumPy's generator unless they are given another.
_SAMPLERS = re.compile(r"\.rvs$|^sklearn\..*\.(train_test_split|shuffle|resample)$")
_OWN_STREAM = {"random_state", "rng", "seed", "random_seed", "k", None}
_MAKES_FIGURE = {f"matplotlib.pyplot.{name}" for name in ("figure", "gcf", "subplots")}


def drawn_from(text: Text, calls: list[ast.Call]) -> set[str]:
    """Return the modules whose global generators these calls draw from, and do not seed."""
    drawn, seeded = set(), set()
    for call in calls:
        name = text.called(call)
        module, _, function = name.rpartition(".")
        if module in ("random", "numpy.random") and _SEEDS.fullmatch(function):
            seeded.add(module)
        elif module in ("random", "numpy.random") and not _NO_DRAW.fullmatch(function):
            drawn.add(module)
        elif _OWN_STREAM.isdisjoint(each.arg for each in call.keywords):
            is_of_table = name == ".sample" and len(call.args) < 2 and "pandas" in sys.modules
            if (_SAMPLERS.search(name) or is_of_table) and last(name) not in text.functions:
                drawn.add("numpy.random")
    return drawn - seeded


def variable_setters(text: Text, calls: list[ast.Call]) -> list[ast.Call]:
    """Return the calls of the C library's own functions that set environment variables."""
    return [call for call in calls if (n := text.called(call))[0] == "." and n[1:] in SETTERS]


def reads_figure_numbers(text: Text, nodes: list[ast.AST]) -> bool:
    """A number that only serves to name its figure again can be any."""
    calls = {node: text.called(node) for node in nodes if isinstance(node, ast.Call)}
    made = {call for call, name in calls.items() if name in _MAKES_FIGURE}
    if not made and "matplotlib.pyplot.get_fignums" not in calls.values():
        return False
    assignments = (node for node in nodes if isinstance(node, ast.Assign) and node.value in made)
    targets = (getattr(each, "elts", [each])[0] for node in assignments for each in node.targets)
    figures = {ast.unparse(each) for each in (*targets, *made)}
    naming = ("matplotlib.pyplot.close", "matplotlib.pyplot.figure")
    names = {each for call, name in calls.items() if name in naming for each in call.args}
    return "matplotlib.pyplot.get_fignums" in calls.values() or any(
        isinstance(node, ast.Attribute)
        and node.attr == "number"
        and node not in names
        and ast.unparse(node.value) in figures
        for node in nodes
    )
