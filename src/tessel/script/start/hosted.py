"""A job inside a program that Tessel does not run itself: a notebook, a prompt, a test runner."""

import atexit
import ctypes
import functools
import gc
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from tessel.ambient import display
from tessel.client.options import RunOptions
from tessel.script import engine
from tessel.script.start import runner, startup
from tessel.values import origin
from tessel.values.finalizers import flush_open_files
from tessel.values.modules import is_user_file


def _watch_exits() -> Callable[[], SystemExit | None]:
    """Return a function that gives the exit which has ended the program, if one has.

    Python keeps none. But it asks for that one's code, and then no frame is running.
    """
    (names,) = gc.get_referents(vars(SystemExit))
    member, taken = names["code"], None

    def get(error: SystemExit) -> Any:
        nonlocal taken
        code = member.__get__(error)
        if sys._getframe().f_back is None:
            taken = SystemExit(code)
        return code

    names["code"] = property(get, member.__set__, member.__delete__)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(SystemExit))
    return lambda: taken


def start_hosted() -> engine.Engine:
    """Start a job for this process. Only one with a lasting name can be resumed."""
    options = _options()
    if not (options.job or options.script.name):
        name = f"interactive {os.getpid()} {time.time_ns()}"
        options = options._replace(job=name, is_resumable=False)
    display.shell = shell = ipython()
    origin.has_shell = shell is not None
    with _first_interrupt_held(is_wanted=shell is not None) as interrupts:
        session = startup.start_session(options)
    if shell:
        from tessel.script.start.notebook import Cells

        Cells(shell, session)
    else:
        session.publishes_each_call = True
    finish_at_exit(session, _watch_exits() if options.is_resumable else lambda: None)
    _watch_shutdown()
    if interrupts:
        signal.raise_signal(signal.SIGINT)  # The cell gets it as the call begins.
    return session


@contextmanager
def _first_interrupt_held(*, is_wanted: bool) -> Iterator[list[int]]:
    """A half-built job would stand in the next cell's way. A second interrupt still counts."""
    held: list[int] = []

    def hold(number: int, _: object) -> None:
        held.append(number)
        signal.signal(number, signal.default_int_handler)

    is_usual = signal.getsignal(signal.SIGINT) is signal.default_int_handler
    if (
        is_wanted := is_wanted
        and is_usual
        and threading.current_thread() is threading.main_thread()
    ):
        signal.signal(signal.SIGINT, hold)
    try:
        yield held
    finally:
        if is_wanted:
            signal.signal(signal.SIGINT, signal.default_int_handler)


def begin_hosted() -> None:
    """Begin the transaction of a job with a lasting name, which only a first call will start."""
    from tessel.intercept import observer

    if not (ipython() or "pytest" in sys.modules or _script()) or observer.is_observed():
        return
    if not ((options := _options()).job or options.script.name):
        return
    from tessel.client.link import JobStopped
    from tessel.paths import transaction
    from tessel.script.start import naming
    from tessel.undo.earlier import converting

    wanted, process = naming.wanted_by(options), os.getpid()
    if options.cluster is None:
        naming.refuse_if_running(wanted)
    try:
        if converting.may_concern(transaction.job_of(os.getcwd(), wanted.title), wanted.title):
            engine.get()  # Its ledger has a say, before any file is undone.
            return
        begun = transaction.begin(options, wanted.title)
    except JobStopped as stop:
        raise RuntimeError(f"tessel: {stop}") from None

    @atexit.register
    def end_if_never_started() -> None:
        if os.getpid() == process and engine.current is None and transaction.current is begun:
            try:
                begun.end_without_job()
            except JobStopped as stop:
                print(f"tessel: {stop}", file=sys.stderr)

    _watch_shutdown()


def _watch_shutdown() -> None:
    """Jupyter kills a kernel seconds after it has asked it to stop, so that is noted first."""
    from tessel.paths import transaction

    def note(*_: object) -> None:
        if os.getpid() == process and transaction.current:
            with suppress(OSError):  # The commit then says what is wrong.
                transaction.current.make_final()

    process = os.getpid()
    if shell := ipython():
        atexit.register(note)
        if shell.has_trait("exit_now"):  # It is set even while a cell or a thread still runs.
            shell.observe(note, "exit_now")


def _options() -> RunOptions:
    if script := _script():
        return startup.with_choice(startup.options_from_environment(script, sys.argv[1:]))
    return startup.with_choice(startup.notebook_options())


def _script() -> str:
    main = getattr(sys.modules["__main__"], "__file__", None)
    return main if main and is_user_file(main) and _is_run_as_script() else ""


def _is_run_as_script() -> bool:
    """A script under a debugger is one. The launcher of a tool, such as `bin/pytest`, is not."""
    return sys.argv[0].endswith(".py") and "multiprocessing.spawn" not in sys.modules


def gate_notebook() -> None:
    """Rewrite the code that IPython runs from now on, and the modules that it imports."""
    from tessel.script.start import before_import

    if shell := ipython():
        from tessel.script.ambient.installed import watching
        from tessel.script.gating import loader
        from tessel.script.gating.cells import gate_compiler
        from tessel.script.start import magics

        before_import.catch_up_with_cells(shell.user_global_ns)
        watching.watch_settings()
        loader.add_gate(shell.user_global_ns)
        gate_compiler(shell.compile, shell.user_global_ns)
        loader.gate_imports()
        loader.note_running_cell()
        magics.gate_earlier_functions(shell.user_global_ns)
        magics.watch(shell)
        shell.showtraceback = functools.partial(_show_traceback, shell.showtraceback)
        _unwatch_tracebacks(shell.InteractiveTB)
    else:
        before_import.catch_up_with_seeds()


def _show_traceback(show: Callable[..., None], *arguments: Any, **options: Any) -> None:
    if (error := sys.exception()) is not None:
        runner.hide_own_frames(error)
    show(*arguments, **options)


def _unwatch_tracebacks(formatter: Any) -> None:
    """It looks for source files in the job's folder, which would wait for the cell's tasks."""
    from tessel.paths.hooks import unwatched

    def structured_traceback(*arguments: Any, **options: Any) -> Any:
        with unwatched:
            return usual(*arguments, **options)

    usual, formatter.structured_traceback = formatter.structured_traceback, structured_traceback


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
