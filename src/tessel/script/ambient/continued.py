"""The state that a task's code may go on from, told from its text; see `relays`."""

import ast
import re
from collections.abc import Iterable, Iterator

from tessel.ambient.variables import SETTERS
from tessel.script.ambient.names import Text

_SEEDS = re.compile(r"seed|set_?state|set_bit_generator")
_NO_DRAW = re.compile(r"[A-Z].*|default_rng|get_?state|get_bit_generator")
#: Libraries' functions that draw from NumPy's generator unless they get one of these keywords.
_SAMPLERS = re.compile(r"scipy\.stats\.\w+\.rvs|sklearn\..*\.(train_test_split|shuffle|resample)")
_OWN_STREAM = {"random_state", "shuffle", None}
_MODULES = "random", "numpy.random"
_JUMPS = ast.Return, ast.Continue, ast.Break
_MAKES_FIGURE = {f"matplotlib.pyplot.{name}" for name in ("figure", "gcf", "subplots")}


def drawn_from(text: Text, function: ast.FunctionDef | None, calls: list[ast.Call]) -> set[str]:
    """Name the global generators that each call of a function draws from, and none seeds.

    `calls` has all that it may make.
    """
    names = (text.called(call).rpartition(".") for call in calls)
    seeded = {module for module, _, name in names if _SEEDS.fullmatch(name)}
    drawn, functions = set[str](), [(function, False)] if function else []
    for each, is_compiled in functions:  # The list grows as it is read.
        is_compiled |= any("jit" in ast.unparse(decorator) for decorator in each.decorator_list)
        for call in _sure_calls(each.body):
            name = text.called(call)
            if (module := _generator_of(name, call)) and module not in seeded:
                drawn.add(module + " in Numba" * is_compiled)
            match text.functions.get(name[1:]) if name[0] == "." else None:
                case [ast.FunctionDef() as helper] if (helper, is_compiled) not in functions:
                    functions.append((helper, is_compiled))
    return drawn


def _generator_of(name: str, call: ast.Call) -> str | None:
    module, _, function = name.rpartition(".")
    if module in _MODULES:
        return None if _NO_DRAW.fullmatch(function) else module
    keywords = {each.arg for each in call.keywords}
    is_of_table = name == ".sample" and keywords & {"frac", "replace"}
    is_sampler = is_of_table or _SAMPLERS.fullmatch(name)
    return "numpy.random" if is_sampler and not keywords & _OWN_STREAM else None


def _sure_calls(nodes: Iterable[ast.AST]) -> Iterator[ast.Call]:
    """Yield those that lie in no branch, and behind no `return`."""
    for node in nodes:
        match node:
            case ast.FunctionDef() | ast.Lambda() | ast.ExceptHandler() | ast.match_case():
                continue
            case ast.If(first) | ast.IfExp(first) | ast.BoolOp(_, [first, *_]):
                yield from _sure_calls([first])
            case _:
                yield from _sure_calls(ast.iter_child_nodes(node))
        yield from [node] if isinstance(node, ast.Call) else ()
        if isinstance(node, ast.stmt) and any(type(each) in _JUMPS for each in ast.walk(node)):
            return


def variable_setters(text: Text, calls: list[ast.Call]) -> list[ast.Call]:
    """Return the calls of the C library's own functions that set environment variables."""
    return [call for call in calls if (n := text.called(call))[0] == "." and n[1:] in SETTERS]


def reads_figure_numbers(text: Text, nodes: list[ast.AST]) -> bool:
    """A number that only serves to name its figure again can be any."""
    calls = {node: text.called(node) for node in nodes if isinstance(node, ast.Call)}
    made = {call for call, name in calls.items() if name in _MAKES_FIGURE}
    if not made:
        return False
    assignments = (node for node in nodes if isinstance(node, ast.Assign) and node.value in made)
    targets = (getattr(each, "elts", [each])[0] for node in assignments for each in node.targets)
    figures = {ast.unparse(each) for each in (*targets, *made)}
    naming = {f"matplotlib.pyplot.{name}" for name in ("close", "figure", "fignum_exists")}
    names = {each for call, name in calls.items() if name in naming for each in call.args}
    return any(
        isinstance(node, ast.Attribute)
        and node.attr == "number"
        and node not in names
        and ast.unparse(node.value) in figures
        for node in nodes
    )
