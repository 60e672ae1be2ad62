"""The notebook cell that imports Tessel.

IPython has transformed that cell already, but it compiles one statement at a time, from a list that
it keeps in its frame. The statements that it has yet to reach are rewritten there.
"""

import ast
import sys
from types import FrameType

from tessel.script.gating.rewrite import CellRewriter, imported_names


def gate_rest_of_cell() -> None:
    frame: FrameType | None = sys._getframe()
    while frame is not None:
        if frame.f_code.co_qualname == "InteractiveShell.run_ast_nodes":
            _rewrite(frame.f_locals["to_run"], frame.f_locals["node"])
        frame = frame.f_back


def _rewrite(statements: list[tuple[ast.stmt, str]], running: ast.stmt) -> None:
    """Each statement comes with the mode in which to compile it, which shows or hides its value."""
    nodes = [node for node, _ in statements]
    start = nodes.index(running) + 1
    if rest := statements[start:]:
        module = ast.Module(nodes[start:], [])
        CellRewriter(imported_names(ast.Module(nodes, []))).visit(module)
        *others, last = ast.fix_missing_locations(module).body
        mode = rest[0][1] if len(rest) > 1 else "exec"
        statements[start:] = [*((node, mode) for node in others), (last, rest[-1][1])]
