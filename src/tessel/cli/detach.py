"""`tessel run --detach`: the same command in a session of its own, which outlives the login."""

import os
import re
import stat
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from tessel.launch.embedded import check_home, home
from tessel.script.start.startup import DETACHED

#: The command comes as the shell's arguments, so none of it is parsed.
_WATCHER = '"$@"; status=$?; echo "tessel: the run has ended with status $status" >&2; exit $status'


def start_detached(script: list[str]) -> int:
    """Return 0 once the job has begun, or else the status with which the run has failed."""
    words = sys.orig_argv[1:]
    own = [word for word in words[: -len(script)] if word != "--detach"]
    check_home()
    (runs := home() / "detached").mkdir(mode=0o700, exist_ok=True)
    label = re.sub(r"[^\w.-]+", "-", Path(script[0]).stem, flags=re.ASCII)[:40]
    folder = Path(tempfile.mkdtemp(prefix=f"{label}-{time.strftime('%Y%m%d-%H%M')}-", dir=runs))
    ours, theirs = os.pipe()
    with (folder / "stdout").open("ab") as output, (folder / "stderr").open("ab") as errors:
        files = [None if _is_file(1) else output, None if _is_file(2) else errors]
        process = subprocess.Popen(
            ["/bin/sh", "-c", _WATCHER, "sh", sys.executable, *own, *script],
            env=os.environ | {DETACHED: str(theirs)},
            stdin=subprocess.DEVNULL if os.isatty(0) or not sys.stdin else None,
            stdout=files[0],
            stderr=files[1],
            pass_fds=[theirs, *filter(_is_given, map(int, os.listdir("/proc/self/fd")))],
            start_new_session=True,
        )
    os.close(theirs)
    if not os.read(ours, 1):
        status = process.wait()
        sys.stderr.buffer.write((folder / "stderr").read_bytes())
        return status
    places = [file.name if file else "the file that you named" for file in files]
    print(
        "tessel: the job has begun, and goes on after you log out. `tessel jobs` shows it, and"
        f" `tessel cancel` stops it.\n  output:   {places[0]}\n  messages: {places[1]}",
        file=sys.stderr,
    )
    return 0


def _is_given(descriptor: int) -> bool:
    """Whether the shell opened it for the script. A copy of our own output would hold the login."""
    with suppress(OSError):
        if descriptor > 2 and os.get_inheritable(descriptor) and not os.isatty(descriptor):
            return _is_file(descriptor) or not any(
                os.path.sameopenfile(descriptor, n) for n in (1, 2)
            )
    return False


def _is_file(descriptor: int) -> bool:
    with suppress(OSError):
        return stat.S_ISREG(os.fstat(descriptor).st_mode)
    return False
