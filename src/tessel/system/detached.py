"""Starting a helper that outlives the script, and is no child that the script could wait for."""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

#: A batch system sends these to all of a job's processes, some time before it kills them.
_IGNORED = "HUP INT TERM USR1 USR2"


def start(code: str, arguments: Sequence[object], descriptors: Sequence[int]) -> None:
    """It has no `site`. The code finds Tessel's folder in `sys.argv[1]`, and then the others."""
    shell = ["/bin/sh", "-c", f'trap "" {_IGNORED}; "$@" &', "sh"]
    python = [sys.executable, "-IS", "-c", code, str(Path(__file__).parents[2])]
    subprocess.run(
        [*shell, *python, *map(str, (*arguments, *descriptors))],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        pass_fds=descriptors,
        start_new_session=True,
        cwd="/",
    )
