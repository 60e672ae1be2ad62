"""What a call may do to state that no argument carries, told from the user's text.

This only decides which calls wait, or run in the script. What a task did change is observed.
"""

import ast
import builtins
import functools
import inspect
import re
import sys
from typing import Any, NamedTuple

from tessel.ambient import data, guest, libraries
from tessel.ambient.installed import packages, purposes, setters
from tessel.script.ambient.figures import reads_figure_numbers
from tessel.script.ambient.names import Text, last, parameters, text_with
from tessel.usercode.gating import sources, syntax

#: These change the tables that are known by name.
_KNOWN = re.compile(
    r"\.(set_(printoptions|options?|theme|style|context|palette|cmap)|reset_option|rc|rcdefaults"
    r"|set(context|bufsize|locale|rlimit|recursionlimit)|umask|style\.use|rcParams\.update)$"
    r"|^seaborn\.set$|^numpy\.seterr(call)?$"
)
#: These add an entry to one, which later calls are taken to leave as it is.
_REGISTERS = re.compile(
    r"colormaps\.register$|^(mimetypes\.add_|(csv|sqlite3)\.register|copyreg\.)"
)
_SEEDS = re.compile("seed|srand", re.IGNORECASE)
_OWNERS = re.compile(r"(rcParams|options\.display|options\.mode|getcontext\(\))$")
#: Short of these words, they only decide what goes to standard error.
_IF_FATAL = dict.fromkeys(("warnings.simplefilter", "warnings.filterwarnings"), "'error'")
_SETS_VARIABLE = re.compile(r"os\.(environ\.(update|setdefault|pop)|putenv|unsetenv)")
#: More that only change the process, and what else a task that only does so may call.
_SETS_UP = re.compile(
    r".*\.(\w+Config|setLevel|addHandler|setFormatter)|warnings\.\w*filter\w*|os\.(chdir|nice)"
    r"|(numpy\.)?random\.seed|signal\.signal|sys\.path\.\w+"
)
_LIGHT = re.compile(r"(logging|os\.path|tessel)\..*|os\.(getcwd|getenv|environ\.get)|pathlib\.Path")
_LIGHT_BUILTINS = {f".{name}" for name in vars(builtins)} - {".open", ".exec", ".eval"}
_TELLING = {ast.Name, ast.Attribute, ast.Constant, ast.Call, ast.Expr, ast.Assign, ast.Delete}


class Change(NamedTuple):
    watch: str  #: What workers must look at to see it, if they do not always.
    varies: bool  #: Whether it may set another value each time.
    is_sure: bool = True  #: False if the function may well have another purpose.
    #: Its library, if each call makes the change before it uses that, and no other code names it.
    own: str = ""


class Sight(NamedTuple):
    changes: list[Change]
    words: set[str]  #: Names that may be those of compiled functions, and strings.
    bare: set[str]  #: Those of them that it calls, and only without arguments.
    gives_nothing: bool  #: Whether it writes no argument, and returns only those or constants.
    only_sets_up: bool  #: Whether it also calls little but setters.
    exits: bool  #: Whether it may register an exit handler.
    seeds: bool  #: Whether it may seed a global generator.
    #: The installed libraries' functions that it seeds with, and whether it always does.
    seeders: dict[str, bool]
    called: set[str]  #: The dotted names of all that it calls.
    starts_log: bool  #: Whether it may empty a log that all its calls share, and leave it open.
    sets_variables: bool  #: Whether it may set one in `os.environ`.
    counts_figures: bool  #: Whether it may look at the numbers of pyplot's figures.


def foresee(function: Any, file: str, line: int) -> Sight:
    """Look at a task's function, and at the values that a line hands to it."""
    code = getattr(inspect.unwrap(function), "__code__", None)
    with sources.without_collections():
        text = text_with(code.co_filename if code else file, file)
        loaded = tuple(name.partition(".")[0] in sys.modules for name in text.imports.values())
        return _foresee(text, code, _handed(text, file, line), loaded)


def words_in(file: str) -> list[set[str]]:
    """Return the words of all the user's code, and then those of each task."""
    return _words_in(text_with(file))


@functools.lru_cache(maxsize=256)
def _handed(text: Text, file: str, line: int) -> tuple[ast.AST, ...]:
    """Leave out names that lead nowhere, so that most lines of one task share a sight."""
    handed = {node for node in text.passed if node.lineno == line}
    return tuple(
        node
        for node in syntax.walk(sources.tree_of(file))
        if node in handed
        if type(node) is not ast.Name or not text.leads_nowhere(node)
    )


@functools.lru_cache(maxsize=256)
def _foresee(text: Text, code: Any, handed: tuple[ast.AST, ...], loaded: object) -> Sight:
    """`loaded` says which libraries are, since their functions are looked at."""
    own, roots = sources.definition_of(code) if code else None, list(handed)
    walked = list(text.walk([own, *roots] if own else roots))
    branches = (node for node, _ in walked if isinstance(node, ast.If | ast.IfExp | ast.Match))
    optional = {node for node, _ in text.walk([*branches])}
    entered = {node.context_expr for node, _ in walked if type(node) is ast.withitem}
    walked = [(n, is_scoped or n in entered) for n, is_scoped in walked if type(n) in _TELLING]
    nodes = [node for node, _ in walked]
    calls = [node for node in nodes if isinstance(node, ast.Call)]
    gives_nothing = own is not None and _gives_nothing(own)
    changes = _changes(text, walked, optional, gives_nothing)
    names = set(map(text.called, calls))
    setting = set(filter(_is_setter, names))
    others = names - setting - _LIGHT_BUILTINS - {f".{name}" for name in text.functions}
    sets = gives_nothing and bool(changes or setting or any(_sets_variable(text, n) for n in nodes))
    given = text.words([call.func for call in calls if call.args or call.keywords])
    return Sight(
        changes,
        text.words(nodes),
        text.words([call.func for call in calls]) - given,
        gives_nothing,
        sets and all(map(_LIGHT.fullmatch, others)),
        "atexit.register" in names,
        any(name.endswith("random.seed") for name in names),
        _seeders(text, calls, optional),
        names,
        ".removeHandler" not in names and any(_empties_log(text, call) for call in calls),
        any(_sets_variable(text, node) for node in nodes),
        reads_figure_numbers(text, nodes),
    )


def _changes(
    text: Text, walked: list[tuple[ast.AST, bool]], optional: set[ast.AST], gives_nothing: bool
) -> list[Change]:
    own = {node for node, _ in walked}
    called = {node.func for node in own if isinstance(node, ast.Call)}
    whole: dict[Any, Any] = {n.value: n for n in own if isinstance(n, ast.Expr | ast.Assign)}
    changes: list[Change] = []
    used: set[str] = set()  # Packages that it has called so far, other than to set them up.
    is_known = functools.cache(lambda name: text.is_librarys(name) and _KNOWN.search(name))
    for node in (n for n, is_scoped in walked if not is_scoped and type(n) is not ast.Constant):
        if type(node) is ast.Name or type(node) is ast.Attribute:
            if node not in called and is_known(text.name(node)):
                changes.append(Change("", True))
        elif _REGISTERS.search(text.called(node)):
            changes.append(Change("", varies=False))
        elif (watch := _watch_for(text, node, whole.get(node), gives_nothing)) is None:
            used.add(text.called(node).partition(".")[0])
        else:
            package = watch.partition(" ")[2].partition(".")[0]
            others = (each for each in text.nodes if type(each) is ast.Name and each not in own)
            is_shared = package in (text.name(each).partition(".")[0] for each in others)
            is_sure = gives_nothing or not watch.startswith(guest.SETTER)
            is_first = package not in used and node not in optional
            if packages.is_surveyed(package):
                is_statement = type(node) is ast.Assign or type(whole.get(node)) is ast.Expr
                watch = guest.LIBRARY + package
                is_sure, is_first = is_sure and is_statement, is_first and is_statement
            is_own = is_first and not is_shared
            changes.append(Change(watch, _varies(text, node), is_sure, package * is_own))
    return changes


def _watch_for(text: Text, node: ast.AST, statement: Any, gives_nothing: bool) -> str | None:
    """Return None, unless this may change a setting. It may be a statement's whole value."""
    match node:
        case ast.Call() if word := _IF_FATAL.get(text.called(node)):
            return "" if word in ast.unparse(node) else None
        case ast.Call() if _KNOWN.search(text.called(node)):
            return ""
        case ast.Call(function) if text.is_librarys(name := text.name(function)):
            return guest.SETTER + name if _may_set(name, statement, gives_nothing) else None
        case ast.Assign([ast.Attribute(owner) | ast.Subscript(owner) as target, *_]):
            if _OWNERS.search(ast.unparse(owner)):
                return ""
            name = text.name(target if isinstance(target, ast.Attribute) else owner)
            file = getattr(sys.modules.get(name.partition(".")[0]), "__file__", None) or ""
            if text.is_librarys(name) and not (data.OWN.match(name) or file.endswith(".so")):
                return guest.PLACE + name
    return None


def _may_set(name: str, statement: Any, gives_nothing: bool) -> bool:
    is_whole = statement is not None
    is_dropped = type(statement) is ast.Expr and len(syntax.children(statement.value)) == 2
    if data.OWN.match(name) or _SEEDS.search(last(name)):
        return False
    is_named, function = bool(data.SETTER.fullmatch(last(name))), data.find(name)[1]
    if function is None:  # The task imports it.
        return is_named and is_whole
    words = getattr(getattr(function, "__code__", None), "co_names", ())
    names_option = any(_KNOWN.search(f".{w}") or (w == "rcParams" and is_named) for w in words)
    if packages.of(function):
        return names_option or (is_dropped and setters.is_tapped(function)) or _stores(function)
    return is_whole and (is_named or gives_nothing) and (data.notice(function) or names_option)


def _stores(function: Any, depth: int = 2) -> bool:
    """Say whether an installed function, or a helper beside it, seems to store a setting."""
    function = function.__init__ if inspect.isclass(function) else function
    function = inspect.unwrap(getattr(function, "__func__", function))
    if not (inspect.isfunction(function) and packages.of(function)):
        return False
    words, names = function.__code__.co_names, function.__globals__
    if not setters.paired.isdisjoint(words) or purposes.may_store_global(function):
        return True
    helpers = (names[word] for word in words if inspect.isfunction(names.get(word)))
    return bool(data.SETTER.fullmatch(function.__name__) and depth == 2) or (
        depth > 1 and any(_stores(each, depth - 1) for each in helpers)
    )


def _seeders(text: Text, calls: list[ast.Call], optional: set[ast.AST]) -> dict[str, bool]:
    found = ((text.called(call), call) for call in calls if len([*call.args, *call.keywords]) == 1)
    return {
        name: call not in optional
        for name, call in found
        if _SEEDS.search(last(name)) and text.is_librarys(name) and packages.of(data.find(name)[1])
    }


def _empties_log(text: Text, call: ast.Call) -> bool:
    if text.called(call) not in ("logging.basicConfig", "logging.FileHandler"):
        return False
    options = {each.arg: each.value for each in call.keywords}
    mode = options.get("filemode") or options.get("mode") or next(iter(call.args[1:]), None)
    # With `force`, or a handler for each member, no call goes on with an earlier one's.
    name = options.get("filename") or next(iter(call.args), call)
    is_shared = text.called(call) == "logging.basicConfig" or not _varies(text, ast.Expr(name))
    return getattr(mode, "value", "") in ("w", "w+") and "force" not in options and is_shared


def _is_setter(name: str) -> bool:
    is_named = data.SETTER.fullmatch(last(name)) or last(name) in libraries.SETTERS
    patterns = _KNOWN.search, _SETS_UP.fullmatch, _SETS_VARIABLE.fullmatch
    return bool(is_named and name[0] != "." and name != "atexit.register") or any(
        match(name) for match in patterns
    )


def _sets_variable(text: Text, node: ast.AST) -> bool:
    match node:
        case ast.Assign([ast.Subscript(owner), *_]) | ast.Delete([ast.Subscript(owner)]):
            return text.name(owner) == "os.environ"
    return bool(_SETS_VARIABLE.fullmatch(text.called(node)))


def _varies(text: Text, change: Any) -> bool:
    given: list[ast.AST] = [getattr(change, "value", change)]
    is_store = isinstance(change, ast.Assign) and not isinstance(change.targets[0], ast.Name)
    if isinstance(call := given[0], ast.Call) and not is_store:
        given = [*call.args, *call.keywords]
    names = {node.id for part in given for node in ast.walk(part) if isinstance(node, ast.Name)}
    return not all(name.isupper() for name in names - text.imports.keys())


def _gives_nothing(function: ast.FunctionDef) -> bool:
    results = (node.value for node in ast.walk(function) if isinstance(node, ast.Return))
    given = parameters(function)
    return not re.search("Write|Accumulate", ast.unparse(function.args)) and all(
        result is None or isinstance(result, ast.Constant) or getattr(result, "id", "") in given
        for result in results
    )


@functools.lru_cache(maxsize=1)
def _words_in(text: Text) -> list[set[str]]:
    tasks = [
        [node for node, _ in text.walk([function])]
        for function in text.nodes
        if isinstance(function, ast.FunctionDef)
        if any("tessel.task" in (text.name(d), text.called(d)) for d in function.decorator_list)
    ]
    return list(map(text.words, [text.nodes, *tasks]))
