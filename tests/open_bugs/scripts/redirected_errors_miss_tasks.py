#: Wrong answers
#: The script redirects `sys.stderr`, and tasks' lines pass it by. Use `logging`, or redirect in the shell.
#: Shows: caught: ''
import contextlib
import io
import sys

from tessel import sync, task


@task
def simulate():
    print("unstable", file=sys.stderr)


with contextlib.redirect_stderr(io.StringIO()) as errors:
    sync(simulate())
print("caught:", repr(errors.getvalue()))
