"""Runs `s.py` in a transaction, with no cluster. The script has `run` and `stop` as globals."""

import argparse
import os
import signal
import sys
from pathlib import Path

import tessel.undo as undo

_CHANGES = {"open", "os.rename", "os.remove", "os.rmdir", "os.mkdir", "os.chmod", "os.chown"}
_CHANGES |= {"os.utime", "os.setxattr", "os.removexattr", "os.truncate", "pwrite"}


class Fuse:
    """Kills this process before the nth change that the transaction itself makes."""

    def __init__(self, steps):
        self.steps, self.is_lit = steps, False
        write = os.pwrite
        os.pwrite = lambda *args: sys.audit("pwrite") or write(*args)
        sys.addaudithook(self._hear)

    def _hear(self, event, args):
        if not self.is_lit or event not in _CHANGES:
            return
        is_read = event == "open" and not args[2] & (os.O_WRONLY | os.O_RDWR)
        if is_read or str(args[:1]).endswith("/.',)"):
            return
        self.steps -= 1
        if not self.steps:
            os.kill(os.getpid(), signal.SIGKILL)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--keep", action="store_true")
    parser.add_argument("--keep-path", action="append", default=[], type=os.path.abspath)
    parser.add_argument("--undo", action="store_true")
    parser.add_argument("--fresh", action="store_true")
    parser.add_argument("--discard", action="store_true")
    parser.add_argument("--moved-from")
    parser.add_argument("--expected")
    parser.add_argument("--title", default="job")
    parser.add_argument("--script", default="s.py")
    parser.add_argument("--stop", action="store_true")
    parser.add_argument("--kill-in", choices=["begin", "commit"])
    parser.add_argument("--step", type=int, default=0)
    parser.add_argument("--setup", default="")
    options = parser.parse_args()
    text, job = Path(options.script).read_text(), undo.Job(os.getcwd(), options.title)
    exec(options.setup, {})
    fuse = Fuse(options.step) if options.kill_in else argparse.Namespace()

    def notify(text):
        print(text, file=sys.stderr)

    def stop():
        if options.stop:
            os.kill(os.getpid(), signal.SIGKILL)

    if options.discard:
        return undo.discard(job, notify)
    fuse.is_lit = options.kill_in == "begin"
    choice = undo.Choice(
        options.keep, options.keep_path, options.undo, options.fresh, options.moved_from
    )
    run = undo.begin(
        job,
        version=text,
        script=options.script,
        choice=choice,
        expected=options.expected,
        exempt=[sys.prefix, sys.base_prefix, os.environ["CONTROL"]],
        notify=notify,
    )
    fuse.is_lit = False
    try:
        exec("import os, subprocess\nfrom pathlib import Path\n" + text, {"run": run, "stop": stop})
    except BaseException as error:
        status = error.code if isinstance(error, SystemExit) else None
        run.stop(status, has_progressed=False, error=repr(error) + str(error))
        raise
    stop()
    run.prepare_commit()
    fuse.is_lit = options.kill_in == "commit"
    run.commit()


try:
    main()
except undo.Refused as refusal:
    print(f"refused: {refusal}", file=sys.stderr)
    sys.exit(3)
