"""The installed software that a job's results depend on. Tasks use it in place, and unwatched."""

import ast
import os
import platform
import re
import site
import sys
import warnings
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any

from tessel.intercept import observer
from tessel.values.modules import is_user_file
from tessel.values.setup import installed

_WITHOUT_EFFECT = re.compile(r"tessel|python[\d.]*|pip[\d.]*|setuptools|wheel|uv")
_VARIABLE = re.compile(r"""(?:environ\[|environ\.get\(|getenv\()\s*["'](\w+)""")
_IMPORT = re.compile(r"(?m)^\s*(?:from|import) ([\w.]+(?:(?: as \w+)?, *[\w.]+)*)")
_NAMING = re.compile(r"(?m)^( *(\w+) *= *(?:int\()?os\.(?:environ(?:\.get)?|getenv)[(\[][^(;\n]*)$")
_PRINTERS = r"print|log\w*\.(debug|info|warn|warning|error|critical|exception|log)"
_GETTER = re.compile(r"(\w+\.)?(environ\.get|getenv)")
_FORMATTER = re.compile(r"""int|str|['"].*\.format""")
_JOINING = ast.JoinedStr, ast.FormattedValue, ast.BinOp, ast.Tuple, ast.keyword
_ACTING = ast.Call, ast.NamedExpr


@cache
def _texts(script: Path) -> dict[Path, str]:
    texts = {}
    with observer.paused():  # A notebook is observed already, and this listing is not its own.
        beside = set(script.parent.glob("*.py"))
    for file in {script, *beside}:
        with suppress(OSError):
            texts[file] = file.read_text(errors="replace")
    return texts


@cache
def texts_used(script: Path) -> list[str]:
    """Return the script's, and those of the files beside it that it leads to."""
    texts, used, found = _texts(script).copy(), [script], []
    for file in used:  # It grows by the files that these name, and so may import or run.
        found.append(texts.pop(file, ""))
        names = set(re.findall(r"\w+", found[-1]))
        used += [each for each in texts if names.issuperset(re.findall(r"\w+", each.stem))]
    return found


def variables_read(script: Path) -> set[str]:
    """Return those that these texts read by name."""
    return {name for text in texts_used(script) for name in _VARIABLE.findall(text)}


def may_use_variable(script: Path, name: str) -> bool:
    """Whether the user's code has that name as a string, and not only to print the variable."""
    texts, seen = list(texts_used(script)), {script}
    folders = script.parent, *map(Path, filter(None, os.environ.get("PYTHONPATH", "").split(":")))
    with observer.paused():
        for text in texts:  # It grows by the modules and packages that these import.
            for word in set(re.findall(r"\w+", " ".join(_IMPORT.findall(text)))) - {"tessel"}:
                for top in {folder / word for folder in folders} - seen:
                    for file in filter(is_user_file, map(str, [f"{top}.py", *top.rglob("*.py")])):
                        with suppress(OSError):
                            if (found := Path(file).read_text(errors="replace")) not in texts:
                                texts.append(found)
                    seen.add(top)
    rest = "\n".join(_unprinted(each, "print") for each in {*texts, *_texts(script).values()})
    texts = [_without_unused(_unprinted(each, _PRINTERS), rest) for each in texts]
    return any(re.search(rf"""["']{name}["']""", each) for each in texts)


@cache
def _unprinted(text: str, printers: str) -> str:
    """Give each statement a line of its own, and leave out what is only printed."""

    class Quiet(ast.NodeTransformer):
        def visit_Expr(self, node: ast.Expr) -> ast.Expr:
            call = node.value
            if isinstance(call, ast.Call) and re.fullmatch(printers, ast.unparse(call.func)):
                places = (ast.unparse(each.value) for each in call.keywords if each.arg == "file")
                if all(place.startswith("sys.") for place in places):
                    return ast.Expr(ast.List([*_acting_parts(call)], ast.Load()))
            return node

    with (
        suppress(SyntaxError, ValueError, RecursionError),
        warnings.catch_warnings(action="ignore"),
    ):
        return ast.unparse(Quiet().visit(ast.parse(text)))
    return text


def _acting_parts(printed: ast.AST) -> Iterator[Any]:
    """Yield those that may do more than make text."""
    for part in ast.iter_child_nodes(printed):
        if _calls(part, _FORMATTER) or isinstance(part, _JOINING):
            yield from _acting_parts(part)
        elif any(isinstance(e, _ACTING) and not _calls(e, _GETTER) for e in ast.walk(part)):
            yield part


def _calls(node: ast.AST, names: re.Pattern[str]) -> bool:
    return isinstance(node, ast.Call) and bool(names.fullmatch(ast.unparse(node.func)))


def _without_unused(text: str, rest: str) -> str:
    """Leave out the lines that name a variable which the `rest` does not use."""
    for line, name in _NAMING.findall(text):
        if len(re.findall(rf"\b{name}\b", rest)) == 1:
            text = text.replace(line, "")
    return text


def survey(script: Path, *, is_thorough: bool) -> dict[bytes, bytes]:
    """Return each package's version, and the size and time of each program that the user names.

    It also says which variables the script reads. `tessel.master.builds` adds to the versions.

    A thorough survey, for results that are kept long, has the other programs too, and those of
    the system that the user names. Those differ between machines, and would spoil many a resume.
    """
    found = {f"package:{name}": version for name, version in installed().items()}
    found["package:Python"] = platform.python_version() if is_thorough else ""
    words = set(sys.argv)
    for text in _texts(script).values():
        words.update(re.findall(r"[\w.+-]+", text))
    found |= {f"named:{name}": "yes" for name in variables_read(script)}
    own = sys.prefix, site.getuserbase(), sys.base_prefix, "/usr/local"
    for prefix in [each for each in own if each != "/usr"] + ["/usr"] * is_thorough:
        with suppress(OSError):
            names = set(os.listdir(f"{prefix}/bin"))
            for name in names if is_thorough and prefix != "/usr" else names & words:
                with suppress(OSError):
                    status = os.stat(f"{prefix}/bin/{name}")
                    found.setdefault(f"program:{name}", f"{status.st_size} {status.st_mtime_ns}")
    return {
        os.fsencode(key): value.encode()
        for key, value in found.items()
        if value and not _WITHOUT_EFFECT.fullmatch(key.partition(":")[2])
    }
