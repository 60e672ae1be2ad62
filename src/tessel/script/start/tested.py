"""Which versions of Python and NumPy a job may run on.

Tessel relies on the insides of both. Each Python changes them, in ways that only the whole suite
finds, so another is refused. NumPy seldom does, so another is tried once, with `self_test.py`.
"""

import importlib.util
import os
import re
import sys
from pathlib import Path

from tessel.launch.embedded import home
from tessel.system.errors import ClusterError

PYTHONS = ("3.11", "3.12", "3.13", "3.14")
NUMPYS = ("2.4", "2.5")
_VERSION = re.compile(r"""^version\b[^=]*= *["']((\d+\.\d+)[^"']*)""", re.MULTILINE)


def require_tested() -> None:
    python = f"{sys.hexversion >> 24}.{sys.hexversion >> 16 & 0xFF}"
    if python not in PYTHONS:
        raise ClusterError(
            f"this release has not been tested on Python {python}, and could give wrong results"
            f" there; use Python {PYTHONS[0]} to {PYTHONS[-1]}, or `tessel run --sequential`"
        )
    version, series = _numpy_version()
    if series not in NUMPYS:
        _self_test(python, version)


def _numpy_version() -> tuple[str, str]:
    """It cannot be imported yet, since the script may still set its number of threads."""
    spec = importlib.util.find_spec("numpy")
    assert spec is not None and spec.origin is not None
    found = _VERSION.search(Path(spec.origin).with_name("version.py").read_text())
    return (found[1], found[2]) if found else ("of unknown version", "")


def _self_test(python: str, numpy: str) -> None:
    import shutil
    import subprocess
    import tempfile
    from importlib.metadata import version

    passed = Path("self-tests", f"tessel {version('tessel')} python {python} numpy {numpy}")
    if (home() / passed).exists():
        return
    print(f"tessel: running a self-test on NumPy {numpy}, once", file=sys.stderr, flush=True)
    with tempfile.TemporaryDirectory(prefix="tessel-") as folder:
        (folder / passed).mkdir(parents=True)  # Or its own runs would start another.
        script = shutil.copy(Path(__file__).with_name("self_test.py"), folder)
        env = {name: value for name, value in os.environ.items() if not name.startswith("TESSEL_")}
        expected, actual = (
            subprocess.run(
                [sys.executable, "-m", "tessel", "run", option, script],
                env=env | {"TESSEL_HOME": folder, "TESSEL_SLOTS": "2"},
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
            )
            for option in ("--sequential", "--quiet")
        )
    if expected.returncode or actual.returncode or expected.stdout != actual.stdout:
        pairs = zip(expected.stdout.splitlines(), actual.stdout.splitlines(), strict=False)
        wrong = [line.partition(":")[0] for line, other in pairs if line != other]
        reason = ", ".join(wrong or (expected.stderr + actual.stderr).splitlines()[-1:])
        raise ClusterError(
            f"this release fails its self-test on NumPy {numpy} ({reason}); use NumPy"
            f" {' or '.join(NUMPYS)}, or `tessel run --sequential`"
        )
    (home() / passed).mkdir(parents=True, exist_ok=True)
