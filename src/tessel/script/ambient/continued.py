"""The state that a task's code may go on from, told from its text; see `relays`."""

import ast

from tessel.script.ambient.names import Text

_MAKES_FIGURE = {f"matplotlib.pyplot.{name}" for name in ("figure", "gcf", "subplots")}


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
