"""The installed software that a job's results depend on. Tasks use it in place, and unwatched."""

import os
import platform
import re
import site
import sys
from contextlib import suppress
from pathlib import Path

from tessel.values.setup import installed

_WITHOUT_EFFECT = re.compile(r"tessel|python[\d.]*|pip[\d.]*|setuptools|wheel|uv")


def survey(script: Path, *, is_thorough: bool) -> dict[bytes, bytes]:
    """Return each package's version, and the size and time of each program that the user names.

    A thorough survey, for results that are kept long, has the other programs too, and those of
    the system that the user names. Those differ between machines, and would spoil many a resume.
    """
    found = {f"package:{name}": version for name, version in installed().items()}
    found["package:Python"] = platform.python_version() if is_thorough else ""
    words = set(sys.argv)
    for file in {script, *script.parent.glob("*.py")}:
        with suppress(OSError):
            words.update(re.findall(r"[\w.+-]+", file.read_text(errors="replace")))
    own = sys.prefix, site.getuserbase(), sys.base_prefix, "/usr/local"
    for prefix in [each for each in own if each != "/usr"] + ["/usr"] * is_thorough:
        with suppress(OSError):
            names = set(os.listdir(f"{prefix}/bin"))
            for name in names if is_thorough and prefix != "/usr" else names & words:
                with suppress(OSError):
                    status = os.stat(f"{prefix}/bin/{name}")
                    found.setdefault(f"program:{name}", f"{status.st_size} {status.st_mtime_ns}")
    return {
        os.fsencode(key): value.encode()
        for key, value in found.items()
        if value and not _WITHOUT_EFFECT.fullmatch(key.partition(":")[2])
    }
