"""The libraries that tasks import in their own bodies, and that a template may load for them.

Otherwise each worker spends seconds and a hundred megabytes on its own copy. A worker that is
forked with them is like one that has run such a task before, which any call may get. That holds
only if the import would have found what the template does, so any sign to the contrary leaves the
import to the task.
"""

import ast
import os
import re
import sys
from collections.abc import Collection, Iterator

from tessel.values import origin

#: They are slow to load. Their imports read no file of the user's, and start no thread or device.
_LIBRARIES = {"numpy", "scipy", "pandas", "xarray"}
#: Code that may change what an import finds. Numbers of threads are set anew for each task.
_BEARS_ON_IMPORTS = re.compile(
    r"""\benvironb?\b(?!\.get\(|(\[|\.setdefault\()["']\w+_NUM_THREADS|\[[^]]*\](?!\s*\S?=))"""
    r"|\bdel .*environ|putenv|unsetenv|dotenv|\bsys\.(modules|meta_path)|from sys import"
    r"|addsitedir|__import__|^[ \t]+sys\.path\b",
    re.MULTILINE,
)
_IMPORT_IN_BLOCK = re.compile(rf"^[ \t]+(import|from) .*\b({'|'.join(_LIBRARIES)})\b", re.MULTILINE)


def find(texts: Collection[str]) -> list[str]:
    """Return the names to import, given the text of all the user's code."""
    if any(map(_BEARS_ON_IMPORTS.search, texts)) or _has_changed_variables():
        return []
    names: list[str] = []
    for text in sorted(filter(_IMPORT_IN_BLOCK.search, texts)):
        try:
            nodes = ast.walk(ast.parse(text))
        except (SyntaxError, ValueError):
            continue
        for task in (node for node in nodes if isinstance(node, ast.FunctionDef)):
            names += _first_imports(task) if any(map(_makes_task, task.decorator_list)) else ()
    return list(dict.fromkeys(names))


def _has_changed_variables() -> bool:
    changed = os.environ.items() ^ origin.environment.items()
    return any(not name.endswith("_NUM_THREADS") for name, _ in changed)


def _makes_task(decorator: ast.expr) -> bool:
    return bool(re.match(r"(\w+\.)?task\b", ast.unparse(decorator)))


def _first_imports(task: ast.FunctionDef) -> Iterator[str]:
    """Stop at the first statement that could prepare for an import, or skip it."""
    for statement in task.body:
        match statement:
            case ast.Expr(ast.Constant()):
                continue
            case ast.Import(aliases):
                names = [alias.name for alias in aliases]
            case ast.ImportFrom(str(module), aliases, 0):
                names = [module, *(f"{module}.{alias.name}" for alias in aliases)]
            case _:
                return
        for name in names:
            if (package := name.partition(".")[0]) in _LIBRARIES:
                yield name
            elif package not in sys.stdlib_module_names:
                return
