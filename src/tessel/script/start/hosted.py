"""A job inside a program that Tessel does not run itself: a notebook, a prompt, a test runner."""

import atexit
import functools
import os
import sys
import time
from collections.abc import Callable
from typing import Any, ClassVar, NoReturn

from tessel.script import engine
from tessel.script.start import runner, startup
from tessel.values.finalizers import flush_open_files
from tessel.values.modules import is_user_file


class _Exit(SystemExit):
    """Tells an exit that ends the process from one that is caught: no frame asks for its code."""

    taken: ClassVar[SystemExit | None] = None

    def __getattribute__(self, name: str) -> Any:
        value = super().__getattribute__(name)
        if name == "code" and sys._getframe().f_back is None:
            _Exit.taken = SystemExit(value)
        return value


def _exit(status: object = None, /) -> NoReturn:
    raise _Exit(*() if status is None else (status,))


def start_hosted() -> engine.Engine:
    """Start a job for this process. Only one with a lasting name can be resumed."""
    main = getattr(sys.modules["__main__"], "__file__", None)
    if main and is_user_file(main) and _is_run_as_script():
        options = startup.options_from_environment(main, sys.argv[1:])
    else:
        options = startup.options_from_environment("", [], os.environ.get("JPY_SESSION_NAME"))
    keep = bool(options.job or options.script.name)
    if not keep:
        options = options._replace(job=f"interactive {os.getpid()} {time.time_ns()}")
    session = startup.start_session(options)
    session.is_resumable = keep
    if shell := ipython():
        from tessel.script.start.notebook import Cells

        Cells(shell, session)
    if keep:
        sys.exit = _exit
    finish_at_exit(session, lambda: _Exit.taken)
    return session


def _is_run_as_script() -> bool:
    """A script under a debugger is one. The launcher of a tool, such as `bin/pytest`, is not."""
    return sys.argv[0].endswith(".py") and "multiprocessing.spawn" not in sys.modules


def gate_notebook() -> None:
    """Rewrite the code that IPython runs from now on, and the modules that it imports."""
    if shell := ipython():
        from tessel.script.gating import loader
        from tessel.script.gating.cells import gate_compiler

        loader.add_gate(shell.user_global_ns)
        gate_compiler(shell.compile, shell.user_global_ns)
        loader.gate_imports()
        loader.note_running_cell()
        shell.showtraceback = functools.partial(_show_traceback, shell.showtraceback)


def _show_traceback(show: Callable[..., None], *arguments: Any, **options: Any) -> None:
    if (error := sys.exception()) is not None:
        runner.hide_own_frames(error)
    show(*arguments, **options)


def ipython() -> Any:
    """Return IPython's shell, if this process has one."""
    module = sys.modules.get("IPython")
    return module.get_ipython() if module else None


def finish_at_exit(
    session: engine.Engine, raised: Callable[[], BaseException | None] = lambda: None
) -> Callable[[], None]:
    """End the job when the interpreter does. Return a function that calls this off.

    `raised` gives what has ended the program, if that is known. Python keeps no `SystemExit`.
    """
    from tessel.script.start import teardown

    process = os.getpid()

    def finish() -> None:
        if os.getpid() != process:
            return
        is_script = not (hasattr(sys, "ps1") or ipython() or "pytest" in sys.modules)
        if (shown := raised()) is None and is_script:
            shown = getattr(sys, "last_value", None)
        error = session.finish(shown)
        teardown.arrange()
        if error is not None and error is not shown:
            if isinstance(message := runner.report(error), str):
                print(message, file=sys.stderr)
            # An exit handler has no other way to set the status.
            atexit.unregister(finish)
            flush_open_files()
            os._exit(1)

    atexit.register(finish)
    return lambda: atexit.unregister(finish)
