#: Wrong answers
#: Under `redirect_stdout`, a task's prints to `sys.__stdout__` are redirected too. Use standard error.
#: Shows: another stdout: exit status 0
"""The script silences its tasks with `redirect_stdout`, and they report by a stream that was kept earlier.

The reports are silenced too. It passes if they are printed by the script: drop `@task`.
"""

import contextlib
import io
import sys

from tessel import task


def report(text, file=sys.stdout):
    print(text, file=file)


@task
def run(member):
    print("the model's chatter")
    report(f"member {member}: {0.5 * member}")


with contextlib.redirect_stdout(io.StringIO()):
    for member in range(2):
        run(member)
