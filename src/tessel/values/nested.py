"""What the script tells workers about the tasks that a task may call. See `worker.nested`."""

from collections.abc import Iterable, Set
from typing import Any, NamedTuple

from tessel.values import hooks, variants
from tessel.values.catalog import Body, catalog

USES_FILES = "They use files, programs or a server. Call them from the script, or pass values"
#: By these, an outer task and its inner calls could share something that no check would see.
_OF_THE_PROCESS = {
    *("getpid", "_getframe", "currentframe", "extract_stack", "format_stack", "print_stack"),
    *("register_at_fork", "settrace", "setprofile", "patch", "setattr", "catch_warnings"),
    *("showwarning", "addHandler", "basicConfig", "dictConfig", "fileConfig", "setLoggerClass"),
    *("fileno", "fdopen", "pipe", "dup", "dup2", "mkstemp", "memfd_create", "stdin"),
    *("O_RDONLY", "O_WRONLY", "O_RDWR", "exec", "eval", "set_int_max_str_digits", "traps"),
    *("clear_flags", "set_default_printstyle", "masked_print_option", "addLevelName"),
    *("pickle", "marshal", "allow_pickle"),
}


class Callee(NamedTuple):
    advice: str  #: Why its calls have to run inline, if they do.
    written: tuple[str, ...]  #: The parameters that it may change.
    is_stateless: bool


def callees(name: str, keys: Iterable[str], words: Set[str]) -> dict[str, tuple[Any, ...]]:
    """Describe the tasks among the definitions that the task of this name reaches."""
    tasks = {hooks.original_code(code): note for code, note in [*variants.task_code.items()]}
    found = {}
    for key in keys:
        body = catalog.objects[key]
        if type(body) is not Body or body.code not in tasks or body.code.co_flags & variants.LAZY:
            continue
        if body.code.co_qualname != name or body.code.co_name in words:
            written, has_paths = tasks[body.code].modes()
            advice = USES_FILES if has_paths else _advice_for(words)
            found[key] = tuple(Callee(advice, written, tasks[body.code].is_stateless))
    return found


def _advice_for(words: Set[str]) -> str:
    if hooks.marks_calls:
        return "Your code compares values with `is`, which a copy could change. Use == instead"
    if shared := sorted(words & _OF_THE_PROCESS):
        return f"The task's code names {shared[0]}, so they may depend on its process"
    return ""
