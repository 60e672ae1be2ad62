#: Wrong answers
#: A task's routine changes a library's setting on the side, and a call with no trial reads it. That is missed if the call also
#: makes such a change. So it is if the call was made before the change was known, and is of the same task or reads it only
#: through another routine, or if the setting had no value or is no number or text. Make the change in the script.
#: Shows: another stdout: exit status 0
"""Only the third call reads it, in another worker. 0.4.0 refused this."""

import os
import sys
import time
from pathlib import Path

from tessel import task, untracked

sys.path.append(str(Path(__file__).parents[3] / "journal/limits/private_state/site-packages"))
import firn

SCRIPT, GO = os.getpid(), untracked(os.path.abspath("go"))


@task(timeout=200)  # It gets a unit of its own.
def step(run, member):
    while member == 0 and os.getpid() != SCRIPT and not os.path.exists(GO):
        time.sleep(0.01)
    if member == 0:
        run.fit(2)
    if member == 2:
        os.makedirs(GO, exist_ok=True)
    return member == 2 and firn.drag()


print([step(firn.Run(), member) for member in range(3)])
