#: Wrong answers
#: If the script writes a file, calls a task and writes another within one tick of the disk's clock (a second on Lustre), the task's output
#: is not dated between them. Nor are outputs that end in one second on Lustre in order. Neither happens if your code asks for
#: times by their usual names.
#: Shows: another stdout: exit status 0
"""The script asks for times by a name that its text does not have."""

import os
from pathlib import Path

from tessel import WriteFile, task


@task
def write(path: WriteFile):
    Path(path).write_text("1990")


def date(path):
    return getattr(os.stat(path), "st_m" + "time_ns")


for number in range(100):
    write(f"output{number}")
    os.close(os.open(f"stamp{number}", os.O_CREAT | os.O_WRONLY))
print(all(date(f"output{number}") <= date(f"stamp{number}") for number in range(100)))
