"""Runs a script as `__main__`, and ends the process as Python would have."""

import atexit
import builtins
import importlib.machinery
import os
import signal
import sys
import threading
import types
from collections.abc import Callable
from contextlib import suppress
from typing import NoReturn

import tessel
from tessel.client.options import RunOptions
from tessel.script import engine
from tessel.script.start import startup
from tessel.system import hash_seed

_OWN_FOLDER = os.path.dirname(tessel.__file__) + os.sep
_PRELOADED = "TESSEL_PRELOADED"


def run(options: RunOptions, on_start: Callable[[], None] = lambda: None) -> NoReturn:
    """The `tessel run` command."""
    if options.check:
        _preload_view()
    hash_seed.fix()
    startup.before_first_line()
    file = os.path.abspath(options.script)
    try:
        data = options.script.read_bytes()
    except OSError as error:
        sys.exit(f"tessel: cannot read {options.script}: {error.strerror}")
    is_inline = options.sequential or options.check
    sys.argv = [str(options.script), *options.arguments]
    sys.path[: 0 if sys.flags.safe_path else 1] = [os.path.dirname(os.path.realpath(file))]
    main = types.ModuleType("__main__")
    vars(main).update(__file__=file, __builtins__=builtins, __cached__=None)
    main.__loader__ = importlib.machinery.SourceFileLoader("__main__", file)
    sys.modules["__main__"] = main
    start(options)
    startup.say_begun()
    on_start()

    def execute() -> None:
        from tessel.script.gating import loader
        from tessel.values import origin  # Only now, since it notes the environment as it loads.

        tree = loader.parse(file, data)
        if is_inline:
            exec(compile(tree, file, "exec", dont_inherit=True), vars(main))
        else:
            origin.has_script = True
            loader.gate_imports()
            loader.add_gate(vars(main))
            exec(loader.compile_gated(tree, file, whole=tree), vars(main))

    run_to_the_end(execute)


def _preload_view() -> None:
    """Start the interpreter again with the library that `checking.trials` needs."""
    from tessel.intercept.preload import with_preload

    if not os.environ.pop(_PRELOADED, None):
        wanted = {b"PYTHONHASHSEED": b"0"} | dict(os.environb) | {os.fsencode(_PRELOADED): b"1"}
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], with_preload(wanted))


def start(options: RunOptions) -> None:
    from tessel.system.errors import ClusterError

    try:
        options = startup.with_choice(options)
        if options.check:
            from tessel.check.check import Checker

            engine.current = Checker(options)
        elif options.sequential:
            from tessel.check.sequential import Sequential

            engine.current = Sequential(options)
        else:
            engine.current = startup.start_session(options)
    except ClusterError as error:
        sys.exit(f"tessel: {error}")
    except BaseException as error:
        if _is_job_stopped(error):
            sys.exit(f"tessel: {error}")
        raise


def run_to_the_end(execute: Callable[[], None]) -> NoReturn:
    error: BaseException | None = None
    process = os.getpid()
    try:
        execute()
    except BaseException as raised:
        error = raised
    engine.get().unwind(error)
    is_stranded = False
    if os.getpid() == process and not isinstance(error, KeyboardInterrupt):
        try:
            if error is not None:
                from tessel.script.start import stranded

                is_stranded = stranded.run_exit_handlers_if_any(error)
            if not is_stranded:
                _run_exit_handlers()  # The script's threads and exit handlers may still call tasks.
        except KeyboardInterrupt as interrupt:
            error = interrupt
    status = report((ending := engine.get()).finish(error))
    ending.sum_up()
    if is_stranded:
        stranded.exit_with(status)

    from tessel.script.start import last_collections, teardown

    if os.getpid() == process and isinstance(error, KeyboardInterrupt):
        from tessel.script.start import half_written

        with suppress(KeyboardInterrupt), half_written.put_back():
            _run_exit_handlers()
    if os.getpid() == process:
        last_collections.skip_if_idle()
    teardown.arrange()
    sys.exit(status)


def _run_exit_handlers() -> None:
    threading._shutdown()  # type: ignore[attr-defined]
    atexit._run_exitfuncs()


def report(error: BaseException | None) -> int | str | None:
    """Print what ended the script, and return the argument for `sys.exit`."""
    if error is None:
        return 0
    if isinstance(error, SystemExit):
        return error.code
    if _is_job_stopped(error):
        return f"tessel: {error}"
    hide_own_frames(error)
    sys.excepthook(type(error), error, error.__traceback__)
    if isinstance(error, KeyboardInterrupt):
        return 128 + signal.SIGINT
    return 1


def _is_job_stopped(error: BaseException) -> bool:
    link = sys.modules.get("tessel.client.link")
    return link is not None and isinstance(error, link.JobStopped)


def hide_own_frames(error: BaseException) -> None:
    if os.environ.get("TESSEL_DEBUG"):
        return
    kept: list[types.TracebackType] = []
    entry, is_own = error.__traceback__, False
    while entry is not None:
        file = entry.tb_frame.f_code.co_filename
        # Ctrl-C mostly lands in one of Tessel's waits.
        is_own = file.startswith(_OWN_FOLDER) or (is_own and file == threading.__file__)
        if not is_own:
            kept.append(entry)
        entry = entry.tb_next
    for entry, following in zip(kept, [*kept[1:], None], strict=False):
        entry.tb_next = following
    error.__traceback__ = kept[0] if kept else None
