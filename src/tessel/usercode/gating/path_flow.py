"""Where a task's path goes in its code, and what the code wants of it, told from the text.

A path is followed through assignments, loops, conversions and the user's own helpers. A wrong guess
that code wants something costs only parallelism or a rerun, so the guesses lean that way.
"""

import ast
import enum
import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from types import CodeType

from tessel.usercode.gating import sources


class Holds(enum.IntEnum):
    NOTHING = 0
    TEXT = 1  #: Something made from the path.
    PATH = 2  #: The path, one inside it, or a container of those.


Names = dict[str, Holds]  #: By variable, or by a dot and the name of any object's field.
Helpers = Callable[[str], list[ast.FunctionDef]]


def words(text: str) -> frozenset[str]:
    return frozenset(text.split())


_CONVERTING = words("""str Path PurePath PosixPath fspath fsdecode abspath realpath normpath resolve
    absolute expanduser as_posix joinpath sorted list tuple reversed enumerate zip values items""")
_DERIVING = words("""dirname splitext with_name with_stem with_suffix glob rglob iterdir walk
    format join repr dict encode split rsplit partition rpartition replace removesuffix strip lower
    scandir find rfind index rindex""")
_ASKING = words("exists lexists isfile is_file isdir is_dir")
#: What these do after such a question, they may as well do to nothing.
_PREPARING = words("remove unlink rmtree mkdir makedirs")
_HARMLESS = (
    _CONVERTING | _DERIVING - {"replace"} | _ASKING | words("mkdir makedirs basename len relpath")
)
_HARMLESS |= words("print debug info warning error isinstance endswith startswith")
_READING = words("read_text read_bytes load loadtxt genfromtxt fromfile getsize read_csv")
_READING |= words("access stat lstat open_dataset open_dataarray load_dataset")
_OPENING = words("open File Dataset ZipFile netcdf_file")  # They read, unless given a mode.
LISTING = words("listdir scandir iterdir glob iglob rglob walk")
_READ_MODES = words("r rb rt")
_KEEPING_MODES = _READ_MODES | words("a ab at a+ ab+ a+b r+ rb+ r+b")
_EXCLUSIVE_MODES = words("x xb xt x+ xb+ x+b w-")
_OVERWRITING = words("clobber overwrite")
_NO_CLOBBER = re.compile(r"\b(cp|mv)( +-\w+)* +-[a-zA-Z]*n|--no-clobber|\bset +-[a-z]*C|noclobber")
_SHELL_PERMITTING = re.compile(r"\b(umask +[0-7ugoa]|chmod +(?![ugoa]*\+x )|install +.*-m)")
_SHELL_SCRIPT = re.compile(r"[\w./-]+\.(?:ba|k|c)?sh\b")
_OTHER_SCRIPT = re.compile(r"[\w./-]+\.(?:pl|py|[Rr]|rb|jl|ncl|m|pro|tcl|tcsh|zsh)\b")
_OTHER_PERMITTING = re.compile(r"""\b(umask\s*\(?\s*['"]?0|chmod\b.*\b0o?[46][04]0\b)""")
_SHELL_COMMENT = re.compile(r"^\s*#.*", re.MULTILINE)
_PERMITTING, _MAKING = words("chmod lchmod copymode"), words("mkdir makedirs touch")
_PRIVATE_MAKING = words("umask fchmod")
_STARTING = words("subprocess system popen Popen check_output check_call getoutput")


def verb(function: ast.expr) -> str:
    return getattr(function, "attr", "") or getattr(function, "id", "")


def operands(call: ast.Call) -> list[ast.expr]:
    owner = [call.func.value] if isinstance(call.func, ast.Attribute) else []
    return [*call.args, *(keyword.value for keyword in call.keywords), *owner]


def field_of(node: ast.AST) -> str:
    """Return the name in `job.name` or `job["name"]`."""
    match node:
        case ast.Attribute(_, name) | ast.Subscript(_, ast.Constant(str(name))):
            return name
    return ""


def holds(node: ast.AST | None, names: Names) -> Holds:
    def most(*parts: ast.AST | None) -> Holds:
        return max((holds(part, names) for part in parts), default=Holds.NOTHING)

    match node:
        case ast.Name(name):
            return names.get(name, Holds.NOTHING)
        case ast.Attribute() | ast.Subscript() if f".{field_of(node)}" in names:
            return names[f".{field_of(node)}"]
        case ast.Attribute(ast.Name("self")):
            return Holds.NOTHING
        case ast.Call(ast.Attribute(ast.Attribute(attr="path"), "join"), [first, *_]) if most(
            first
        ):
            return most(first)
        case ast.Call(function) if verb(function) in _CONVERTING:
            return most(*operands(node))
        case ast.BinOp(left, ast.Div()):
            return most(left)
        case ast.Call(function) if verb(function) in _DERIVING:
            return min(most(*operands(node)), Holds.TEXT)
        case ast.Attribute(part, "parent" | "parents" | "path") | ast.Subscript(part, ast.Slice()):
            return min(most(part), Holds.TEXT)
        case ast.BinOp() | ast.JoinedStr() | ast.FormattedValue():
            return min(most(*ast.iter_child_nodes(node)), Holds.TEXT)
        case ast.Subscript(part) | ast.Starred(part) | ast.NamedExpr(_, part):
            return most(part)
        case ast.ListComp(part) | ast.SetComp(part) | ast.GeneratorExp(part):
            return most(part)
        case ast.List(parts) | ast.Tuple(parts) | ast.Set(parts) | ast.BoolOp(_, parts):
            return most(*parts)
        case ast.Dict(keys, values):
            return most(*keys, *values)
        case ast.IfExp(_, first, second):
            return most(first, second)
    return Holds.NOTHING


def spread(function: ast.FunctionDef, given: Names) -> Names:
    """Return the function's variables that may hold something of these parameters."""
    names, bindings = dict(given), list(_bindings(function))
    while True:
        before = dict(names)
        for name, value in bindings:
            if (found := holds(value, names)) > names.get(name, Holds.NOTHING):
                names[name] = found
        if names == before:
            return names


def _bindings(function: ast.FunctionDef) -> Iterator[tuple[str, ast.expr | None]]:
    for node in ast.walk(function):
        if isinstance(node, ast.Assign):
            yield from (pair for target in node.targets for pair in _unpack(target, node.value))
        elif isinstance(node, ast.AnnAssign | ast.AugAssign | ast.NamedExpr):
            yield from _unpack(node.target, node.value)
        elif isinstance(node, ast.For | ast.comprehension):
            yield from _unpack(node.target, node.iter)


def _unpack(target: ast.expr, value: ast.expr | None) -> Iterator[tuple[str, ast.expr | None]]:
    if isinstance(target, ast.Name):
        yield target.id, value
    elif isinstance(target, ast.Tuple | ast.List):
        values = value.elts if isinstance(value, ast.Tuple) else [value] * len(target.elts)
        for pair in zip(target.elts, values, strict=False):
            yield from _unpack(*pair)


def follow(
    function: ast.FunctionDef, given: Names, helpers: Helpers, seen: set[object]
) -> Iterator[tuple[ast.AST, Names]]:
    """Yield the nodes of a function in the order that they run, a helper's in place of its call."""
    key = function, frozenset(given.items())
    if key in seen:
        return
    seen.add(key)
    names = spread(function, given)
    for node in in_order(function):
        callees = list(_callees(node, names, helpers)) if isinstance(node, ast.Call) else []
        for helper, passed in callees:
            yield from follow(helper, passed, helpers, seen)
        if not callees:
            yield node, names


def in_order(node: ast.AST) -> Iterator[ast.AST]:
    for child in ast.iter_child_nodes(node):
        match node, child:
            case _, ast.Assert():
                continue
            case ast.If(test, [ast.Expr(ast.Call(action))], []), _ if verb(action) in _PREPARING:
                if child is test:
                    continue
        yield from in_order(child)
    yield node


def _callees(
    call: ast.Call, names: Names, helpers: Helpers
) -> Iterator[tuple[ast.FunctionDef, Names]]:
    for helper in helpers(verb(call.func)):
        given = pairs(helper, call)
        if passed := {name: found for name, value in given if (found := holds(value, names))}:
            yield helper, passed


def pairs(helper: ast.FunctionDef, call: ast.Call) -> list[tuple[str, ast.expr]]:
    """Return each argument of a call with the name of its parameter."""
    parameters = [item.arg for item in (*helper.args.posonlyargs, *helper.args.args)]
    parameters = parameters[parameters[:1] in (["self"], ["cls"]) :]
    named = [(keyword.arg, keyword.value) for keyword in call.keywords if keyword.arg]
    return [*zip(parameters, call.args, strict=False), *named]


def acts_on(call: ast.Call, names: Names) -> bool:
    """Say whether a call may look at what is at a path, or change it."""
    is_given = any(holds(part, names) for part in operands(call))
    return is_given and verb(call.func) not in _HARMLESS - _ASKING


def wants_old_content(code: CodeType, parameter: str) -> bool:
    """Say whether a function asks if its path exists, or begins by reading it or adding to it."""
    is_untouched = True
    for node, names in _nodes(code, parameter):
        if not isinstance(node, ast.Call):
            continue
        found = max((holds(part, names) for part in operands(node)), default=Holds.NOTHING)
        if found is Holds.PATH and (
            verb(node.func) in _ASKING or (is_untouched and _reads(node, names))
        ):
            return True
        if found and _spares_old_file(node, names):
            return True
        is_untouched &= not found or verb(node.func) in _HARMLESS
    return any(map(_NO_CLOBBER.search, _scripts_run(code, parameter)))


def _spares_old_file(call: ast.Call, names: Names) -> bool:
    """Say whether a call writes a path only if nothing is there."""
    parts = [part for each in operands(call) for part in ast.walk(each)]
    given = {each.arg: getattr(each.value, "value", None) for each in call.keywords}
    return (
        any(getattr(mode, "value", None) in _EXCLUSIVE_MODES for mode in modes_of(call, names))
        or any(given.get(name) is False for name in _OVERWRITING)
        or any(isinstance(part, ast.expr) and verb(part) == "O_EXCL" for part in parts)
        or bool(_NO_CLOBBER.search(" ".join(_texts(parts))))
    )


def _texts(nodes: list[ast.AST]) -> list[str]:
    values = (node.value for node in nodes if isinstance(node, ast.Constant))
    return [value for value in values if isinstance(value, str)]


def sets_permissions(code: CodeType, parameter: str) -> bool:
    """Say whether a function may give its path other permissions than the usual ones."""
    for node, names in _nodes(code, parameter):
        if not isinstance(node, ast.Call):
            continue
        name, parts = verb(node.func), operands(node)
        if name in _PRIVATE_MAKING:
            return True
        others = [each for each in node.args if not holds(each, names)]
        others += [each.value for each in node.keywords if each.arg == "mode"]
        has_mode = name in _MAKING and bool(others) and isinstance(others[0], ast.Constant)
        texts = _texts([each for part in parts for each in ast.walk(part)])
        if any(holds(part, names) for part in parts) and (
            name in _PERMITTING or has_mode or any("chmod" in text for text in texts)
        ):
            return True
        if any(map(_SHELL_PERMITTING.search, texts)):
            return True
    if any(map(_SHELL_PERMITTING.search, _scripts_run(code, parameter))):
        return True
    scripts = _scripts_run(code, parameter, _OTHER_SCRIPT)
    return any(map(_OTHER_PERMITTING.search, scripts))


def _scripts_run(
    code: CodeType, parameter: str, kind: re.Pattern[str] = _SHELL_SCRIPT
) -> list[str]:
    """Return the text of each script of a kind that code which is given a path may start.

    If it names no shell script, as when the name is a global's, those are all that its file names.
    """
    nodes = [node for node, _ in _nodes(code, parameter)]
    if _STARTING.isdisjoint(verb(node) for node in nodes if isinstance(node, ast.expr)):
        return []
    own = " ".join(_texts(nodes))
    is_elsewhere = kind is _SHELL_SCRIPT and not kind.search(own)
    found = _scripts_in(sources.text_of(code.co_filename) if is_elsewhere else own, kind)
    return [_SHELL_COMMENT.sub("", text) for text in found]


def _scripts_in(text: str, kind: re.Pattern[str] = _SHELL_SCRIPT) -> list[str]:
    """Return the text of each script that is named."""
    texts = []
    for name in filter(os.path.isfile, set(kind.findall(text))):
        with suppress(OSError):
            texts.append(Path(name).read_text(errors="replace"))
    return texts


def modes_of(call: ast.Call, names: Names) -> list[ast.expr]:
    modes = [keyword.value for keyword in call.keywords if keyword.arg == "mode"]
    if verb(call.func) in _OPENING:
        modes += [argument for argument in call.args if not holds(argument, names)][:1]
    return modes


def _reads(call: ast.Call, names: Names) -> bool:
    if modes := modes_of(call, names):
        return getattr(modes[0], "value", None) in _KEEPING_MODES
    return verb(call.func) in _READING | _OPENING


def only_looks(call: ast.Call, names: Names) -> bool:
    """Say whether a call asks for, lists or reads its path, and changes nothing there."""
    name = verb(call.func)
    if name in _OPENING:
        return all(getattr(mode, "value", None) in _READ_MODES for mode in modes_of(call, names))
    return name in _ASKING | _READING | LISTING or name.startswith(("read", "load", "open_"))


def _files_of(code: CodeType) -> set[str]:
    return {code.co_filename, *sources.texts}


def _nodes(code: CodeType, parameter: str) -> Iterator[tuple[ast.AST, Names]]:
    if function := sources.definition_of(code):
        yield from follow(function, {parameter: Holds.PATH}, helpers_of(code), set())


def helpers_of(code: CodeType) -> Helpers:
    return _helpers_in(tuple(dict.fromkeys([code.co_filename, *sources.texts])))


@sources.of_recent_text
def _helpers_in(files: tuple[str, ...]) -> Helpers:
    return by_name([node for file in files for node in sources.definitions(file).values()])


def by_name(functions: list[ast.FunctionDef]) -> Helpers:
    found: dict[str, list[ast.FunctionDef]] = {}
    for function in functions:
        found.setdefault(function.name, []).append(function)
    return lambda name: found.get(name, [])
