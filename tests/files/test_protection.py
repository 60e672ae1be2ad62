"""A file that the user has protected against writing."""

import os
import sys

from tests.support.scripts import SCRIPT, Runner, write_files

#: Root may write any file, unless it gives up that right.
ORDINARY = ("setpriv", "--bounding-set=-dac_override") if os.geteuid() == 0 else ()
SOURCE = """
import os
from tessel import WriteFile, task

@task
def overwrite(path: WriteFile):
    open(path, "w").write("new")

@task
def replace(path: WriteFile):
    open(path + ".part", "w").write("new")
    os.replace(path + ".part", path)

for name in "kept", "replaced":
    os.chmod(name, 0o444)
replace("replaced")
try:
    overwrite("kept")
except PermissionError as error:
    print(error)
print(open("kept").read(), open("replaced").read(), os.access("replaced", os.W_OK))
"""


def test_a_task_meets_the_protection_as_it_would_line_by_line(tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE, "kept": "old", "replaced": "old"})
    outcome = Runner((*ORDINARY, sys.executable)).run(tmp_path)
    assert outcome.stdout == "[Errno 13] Permission denied: 'kept'\nold new True\n", str(outcome)
