"""Which lines of the script may be skipped, depending on what another line found on disk.

The answer comes from the script's text. What a line found flows through the names that it binds,
and each branch or loop that tests such a name has a *reach*: the lines that it can skip.
"""

import ast
import builtins
import os
import re
import sys
from collections.abc import Collection, Iterator, Sequence
from contextlib import suppress
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

#: How far a finding is followed: through values, then exceptions, then what its branches set.
#: A handle is followed through values, and to the callers of functions that use it.
_VALUES, _EXCEPTIONS, _EFFECTS, _CALLERS = range(4)
_FUNCTIONS = ast.FunctionDef, ast.AsyncFunctionDef
_LOOPS = ast.For, ast.While
_TESTS = ast.Compare, ast.IfExp, ast.Sub
_CAUGHT = {"OSError", "IOError", "Exception", "BaseException"}
_EXITS = {"exit", "quit", "_exit", "error"}
_COLLECTING = {"write", "writelines", "writerow", "writerows", "insert", "setdefault", "put"}
_OBJECT_MODES = {"Write", "ReadWrite", "Accumulate"}
_APPENDING = {"a", "ab", "at", "a+"}
_ASKING, _MAKING = {"exists", "isdir", "is_dir"}, {"mkdir", "makedirs"}
_SETTINGS = {"Path", "join", "argv", "environ", "parse_args"}
#: Calls that find out nothing but their arguments, and the command line.
_BLIND = {*dir(builtins), "ArgumentParser", "add_argument", "parse_args", "product", "items"}
_BLIND -= {"open", "input", "eval", "exec"}
#: Calls that find out no more than which paths there are.
_LOOKING = {n for each in (os.path, Path, str, list, set, dict, re, re.Match) for n in dir(each)}
_LOOKING |= {"Path", "iglob", "listdir", "scandir", "walk", "fnmatch", "getcwd", "getenv", "access"}
_LOOKING = (_LOOKING | _BLIND | {"size"}) - {"open", "read_text", "read_bytes"}

_Name = tuple[ast.AST, str]  # With the function or module that binds it.


class Reach(NamedTuple):
    lines: frozenset[int]
    is_test: bool  #: The finding is tested or counted, and not only looped over.
    users: frozenset[int]  #: The lines that it flows to.


class Branches:
    def __init__(self, source: bytes) -> None:
        self._module = ast.Module([], [])
        with suppress(SyntaxError, ValueError):
            self._module = ast.parse(source)
        nodes = list(ast.walk(self._module))
        self._parents = {child: node for node in nodes for child in ast.iter_child_nodes(node)}
        self._functions = {node.name: node for node in nodes if isinstance(node, _FUNCTIONS)}
        self._heads = {node: list(_head(node)) for node in nodes if isinstance(node, ast.stmt)}
        self._catching: dict[tuple[int, str], bool] = {}
        self._stopping: dict[tuple[frozenset[int], int], bool] = {}
        self._ensuring: dict[int, bool] = {}
        self._gathering: dict[frozenset[int], bool] = {}
        self._locals = {
            (self._scope(node), node.arg if isinstance(node, ast.arg) else node.id)
            for node in nodes
            if isinstance(node, ast.arg)
            or (isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store))
        }
        for node in nodes:
            if isinstance(node, ast.Global):
                self._locals -= {(self._scope(node), name) for name in node.names}

    def reach(self, look: Sequence[Collection[int]], write: Collection[int], missed: bool) -> Reach:
        """Return the least reach of a look that explains a write of the same path.

        `look` has the lines of each frame, innermost first. `missed` says that it may have raised.
        """
        for depth in (_VALUES, _EXCEPTIONS, _EFFECTS):
            found = self._follow(look, depth, raises=missed and depth != _VALUES)
            if not found.lines.isdisjoint(write):
                break
        return found

    def users(self, opening: Sequence[Collection[int]]) -> frozenset[int]:
        """Return the lines that may use a handle which these frames open."""
        return self._follow(opening, _CALLERS, raises=False).users.difference(*opening)

    def always_reaches(self, stack: Collection[int]) -> bool:
        """Whether nothing that a run finds out, from files, tasks or programs, can skip a line."""
        is_tried = any(
            isinstance(node, ast.Try) and node.handlers
            for statement in self._at(stack)
            for node in self._outwards(statement)
        )
        return bool(stack) and not is_tried and self._skippable.isdisjoint(stack)

    @cached_property
    def _skippable(self) -> frozenset[int]:
        calls = (node for node in ast.walk(self._module) if isinstance(node, ast.Call))
        lines = {call.lineno for call in calls if _words([call.func]) - _BLIND}
        return self._follow([lines], _EFFECTS, raises=False).lines

    def only_ensures_folder(self, line: int) -> bool:
        """Whether a line asks for a folder, makes it if it is missing, and does nothing else."""
        if line not in self._ensuring:
            statements = self._at([line])
            nodes = [node for each in statements for node in ast.walk(each)]
            calls = [node for node in nodes if isinstance(node, ast.Call)]
            asked, made = _subjects(calls, _ASKING), _subjects(calls, _MAKING)
            is_bare = _words([call.func for call in calls]) <= _ASKING | _MAKING | _SETTINGS
            is_bare &= all(
                isinstance(node, ast.If | ast.Expr) for node in nodes if isinstance(node, ast.stmt)
            )
            self._ensuring[line] = is_bare and bool(asked) and asked == made
        return self._ensuring[line]

    def catches(self, line: int, error: str) -> bool:
        """Whether the function that has this line deals with a kind of OSError from it."""
        if (line, error) not in self._catching:
            self._catching[line, error] = self._catches(line, _CAUGHT | {error})
        return self._catching[line, error]

    def ends_script(self, line: int, here: Collection[int]) -> bool:
        """Whether a test on this line exits or raises, in a branch that none of `here` is in."""
        tests = [
            each
            for each in self._at([line])
            if isinstance(each, ast.If | ast.Assert)
            if not any(each.lineno <= n < each.lineno + _height(each) for n in here)
        ]
        lasts = [each.body[-1] if isinstance(each, ast.If) else each for each in tests]
        return any(_is_exit(node) for last in lasts for node in (last, *self._heads[last]))

    def stops_by(self, users: frozenset[int], line: int) -> bool:
        """Whether a finding that flows to `users` is enough to stop the script after this line."""
        if (users, line) not in self._stopping:
            self._stopping[users, line] = self._stops_by(users, line)
        return self._stopping[users, line]

    def _stops_by(self, users: frozenset[int], line: int) -> bool:
        """A test of something computed from the finding checks a result, and is no such stop."""
        computed = self._computed_in(users)
        return any(
            isinstance(last := test.body[-1], ast.Raise)
            or not _words(self._heads[last]).isdisjoint({*_EXITS, "kill", "abort"} - {"error"})
            for test in self._at(users)
            if isinstance(test, ast.If) and test.lineno > line
            if not any(isinstance(node, ast.Call) for node in self._heads[test])
            if computed.isdisjoint(self._names(self._heads[test], ast.Load))
        )

    def _computed_in(self, lines: frozenset[int]) -> set[_Name]:
        """Return the names that these lines set from more than which paths there are."""
        helpers = {name for name, each in self._functions.items() if not each.decorator_list}
        computed: set[_Name] = set()
        count, statements = -1, self._at(lines)
        while count < (count := len(computed)):
            for statement in statements:
                head = self._heads[statement]
                calls = _words([node.func for node in head if isinstance(node, ast.Call)])
                is_built_on = not computed.isdisjoint(self._names(head, ast.Load))
                if is_built_on or calls - _LOOKING - helpers:
                    loops = (node.target for node in head if isinstance(node, ast.comprehension))
                    inner = self._names([n for each in loops for n in ast.walk(each)], ast.Store)
                    computed |= set(self._bound_by(statement)).difference(inner)
        return computed

    def calls_task(self, lines: Collection[int]) -> bool:
        """Whether these lines name one of the script's tasks, or `sync`."""
        tasks = {name for name, function in self._functions.items() if function.decorator_list}
        return any(_words(self._heads[each]) & {"sync", *tasks} for each in self._at(lines))

    def gathers(self, lines: frozenset[int]) -> bool:
        """Whether a pass over these lines seems to leave something that a new process would lack.

        That is a change to a variable from before them, or a task's result that they print.
        """
        if lines not in self._gathering:
            self._gathering[lines] = bool(lines) and self._gathers(lines)
        return self._gathering[lines]

    def _gathers(self, lines: frozenset[int]) -> bool:
        inside = [statement for statement in self._heads if statement.lineno in lines]
        if any(isinstance(node, ast.Yield) for each in inside for node in self._heads[each]):
            return True
        scopes = set(map(self._scope, inside))
        for statement in inside:  # The list grows as it is read.
            for function in map(self._functions.get, _words(self._heads[statement])):
                if function and not function.decorator_list and function not in inside:
                    inside += [node for node in ast.walk(function) if isinstance(node, ast.stmt)]
        earlier: set[_Name] = set()
        objects: set[_Name] = set()  # Those of them that a call could change.
        for statement in self._heads.keys() - inside:
            head = self._heads[statement]
            if statement.lineno < min(lines) or self._scope(statement) not in scopes:
                names = {*self._names(head, ast.Store)}
                names.update((statement, node.arg) for node in head if isinstance(node, ast.arg))
                earlier |= names
                objects.update(names if _may_bind_object(statement, head) else ())
        results = {name for name, function in self._functions.items() if function.decorator_list}
        results.add("sync")
        for statement in inside:
            head = self._heads[statement]
            is_loop = isinstance(statement, ast.For)
            if not is_loop and earlier & {*self._bound_by(statement, with_arguments=False)}:
                return True
            changed = [operand for node in head for operand in self._changed_by(node)]
            if not objects.isdisjoint(self._names(changed, ast.Load)):
                return True
            if not is_loop and results & _words(head):
                if "print" in _words(head) and all(getattr(n, "arg", "") != "file" for n in head):
                    return True
                results.update(name for _, name in self._names(head, ast.Store))
        return False

    def _changed_by(self, call: ast.AST) -> list[ast.AST]:
        """Return the operands that a call may change, other than by the methods of `_bound_by`."""
        if not isinstance(call, ast.Call):
            return []
        operands: list[ast.AST] = [*call.args, *(each.value for each in call.keywords)]
        if isinstance(call.func, ast.Attribute):
            if call.func.attr in _COLLECTING:
                return [call.func.value]
            # Another module's function may be a task. A method is none.
            owners = set(self._names(ast.walk(call.func), ast.Load)) - self._locals
            return operands if {name for _, name in owners} - sys.stdlib_module_names else []
        if hasattr(builtins, name := getattr(call.func, "id", "")):
            return [each.value for each in call.keywords if each.arg == "file"]
        task = self._functions.get(name)
        is_reader = task and task.decorator_list and not _OBJECT_MODES & _words(ast.walk(task))
        return [] if is_reader else operands

    def _catches(self, line: int, caught: set[str]) -> bool:
        for node in (node for each in self._at([line]) for node in self._outwards(each)):
            if isinstance(node, ast.With) and caught & _words(self._heads[node]):
                return True
            if isinstance(node, ast.Try) and line < node.body[-1].lineno + _height(node.body[-1]):
                for handler in node.handlers:
                    is_match = not handler.type or caught & _words(ast.walk(handler.type))
                    if is_match and not isinstance(handler.body[-1], ast.Raise):
                        return True
        return False

    def _follow(self, look: Sequence[Collection[int]], depth: int, *, raises: bool) -> Reach:
        frames = [self._at(lines) for lines in look]
        stack = {statement for frame in frames for statement in frame}
        # What these return goes only to the caller that the look had.
        active = {(self._module, getattr(self._scope(each), "name", "")) for each in stack}
        lines: set[int] = set()
        names: set[_Name] = set()
        tries = self._nearest_tries(frames) if raises else []
        for node in tries:
            lines.update(self._skipped_by(node))
        followed: set[ast.stmt] = set()
        due, is_test = set(frames[0] if frames else ()), bool(tries)
        while due:
            followed |= due
            for statement in due:
                head = self._heads[statement]
                is_test |= isinstance(statement, ast.If | ast.While | ast.Assert)
                is_test |= any(isinstance(n, _TESTS) or getattr(n, "ifs", ()) for n in head)
                is_test |= "len" in _words(head)
                if isinstance(statement, (ast.If, ast.Assert, ast.Match, *_LOOPS)):
                    lines.update(self._skipped_by(statement))
                elif any(isinstance(node, ast.IfExp | ast.BoolOp) for node in head):
                    lines.update(range(statement.lineno, statement.lineno + _height(statement)))
                names.update(self._bound_by(statement))
                if depth == _CALLERS and statement not in stack:
                    names.add((self._module, getattr(self._scope(statement), "name", "")))
            for statement in self._heads if depth == _EFFECTS else ():
                if statement.lineno in lines:
                    names.update(self._bound_by(statement, with_arguments=False))
            due = {
                statement
                for statement, head in self._heads.items()
                if statement not in followed
                and not (names if statement in stack else names - active).isdisjoint(
                    self._names(head, ast.Load)
                )
            }
        return Reach(frozenset(lines), is_test, frozenset(each.lineno for each in followed))

    def _at(self, lines: Collection[int]) -> list[ast.stmt]:
        """Return the statements that have these lines outside their bodies."""
        return [
            statement
            for statement, head in self._heads.items()
            if any(getattr(node, "lineno", 0) in lines for node in head)
        ]

    def _nearest_tries(self, frames: list[list[ast.stmt]]) -> list[ast.Try]:
        for statement in (each for frame in frames for each in frame):
            for node in self._outwards(statement):
                if isinstance(node, ast.Try) and node.handlers:
                    return [node]
        return []

    def _skipped_by(self, branch: ast.stmt) -> range:
        """Return its own lines, and those that a jump out of it passes over."""
        end, above = branch.lineno + _height(branch), list(self._outwards(branch))
        for node in ast.walk(branch):
            target: ast.AST | None = None
            if isinstance(node, ast.Continue | ast.Break):
                target = next(each for each in self._outwards(node) if isinstance(each, _LOOPS))
            elif isinstance(node, ast.Return):
                target = self._scope(node)
            elif isinstance(branch, ast.If | ast.Assert) and _is_exit(node):
                target = self._scope(branch)
            if target is self._module:
                target = self._module.body[-1]
            elif target not in above:
                continue
            assert isinstance(target, ast.stmt)
            end = max(end, target.lineno + _height(target))
        return range(branch.lineno, end)

    def _bound_by(self, statement: ast.stmt, *, with_arguments: bool = True) -> Iterator[_Name]:
        head = self._heads[statement]
        yield from self._names(head, ast.Store)
        if any(isinstance(node, ast.Return | ast.Yield) for node in (statement, *head)):
            yield self._module, getattr(self._scope(statement), "name", "")
        for node in head:
            if isinstance(node, ast.Subscript | ast.Attribute) and isinstance(node.ctx, ast.Store):
                yield from self._names(ast.walk(node.value), ast.Load)
            if not isinstance(node, ast.Call):
                continue
            if getattr(node.func, "attr", "") in ("add", "append", "extend", "update", "remove"):
                yield from self._names([getattr(node.func, "value", node)], ast.Load)
            function = self._functions.get(getattr(node.func, "id", ""))
            if function and with_arguments and not function.decorator_list:
                arguments = (n for n in ast.walk(function.args) if isinstance(n, ast.arg))
                yield from ((function, each.arg) for each in arguments)

    def _names(self, nodes: Iterator[ast.AST] | list[ast.AST], use: type) -> Iterator[_Name]:
        for node in nodes:
            if isinstance(node, ast.Name) and isinstance(node.ctx, use):
                scope = self._scope(node)
                while scope is not self._module and (scope, node.id) not in self._locals:
                    scope = self._scope(scope)
                yield scope, node.id

    def _scope(self, node: ast.AST) -> ast.AST:
        return next((n for n in self._outwards(node) if isinstance(n, _FUNCTIONS)), self._module)

    def _outwards(self, node: ast.AST) -> Iterator[ast.AST]:
        """Yield what holds a node, as far as its function."""
        while node in self._parents:
            yield (node := self._parents[node])
            if isinstance(node, _FUNCTIONS):
                return


def _head(node: ast.AST) -> Iterator[ast.AST]:
    """Yield the parts of a statement, without the statements in it."""
    for child in ast.iter_child_nodes(node):
        if not isinstance(child, ast.stmt):
            yield child
            yield from _head(child)


def _may_bind_object(statement: ast.stmt, head: list[ast.AST]) -> bool:
    """Not a setting, nor a file opened to append, whose rows outlast the process."""
    if isinstance(getattr(statement, "value", None), ast.Constant | ast.JoinedStr):
        return False
    words, texts = _words(head), {node.value for node in head if isinstance(node, ast.Constant)}
    if "open" in words:
        return texts.isdisjoint(_APPENDING)
    return words.isdisjoint(_SETTINGS)


def _subjects(calls: list[ast.Call], names: set[str]) -> set[str]:
    """Return what the functions or methods of these names are called on."""
    named = (call for call in calls if _words([call.func]) & names)
    return {ast.dump(c.args[0] if c.args else getattr(c.func, "value", c)) for c in named}


def _height(statement: ast.stmt) -> int:
    return (statement.end_lineno or statement.lineno) - statement.lineno + 1


def _words(nodes: Iterator[ast.AST] | list[ast.AST]) -> set[str]:
    return {getattr(node, "id", "") or getattr(node, "attr", "") for node in nodes}


def _is_exit(node: ast.AST) -> bool:
    is_call = isinstance(node, ast.Call) and bool(_EXITS & _words([node.func]))
    return is_call or isinstance(node, ast.Raise | ast.Assert)
