"""Python environments other than this one, made with no download."""

import re
import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np

from tests.support.releases import CURRENT
from tests.support.scripts import write_files


def make_environment(folder, versions, base=sys.executable, packages=None):
    """Return the Python of one that has this one's packages, but for those in `versions`."""
    subprocess.run([base, "-m", "venv", "--without-pip", folder], check=True)
    [site] = Path(folder).glob("lib/*/site-packages")
    packages = packages or (CURRENT, sysconfig.get_path("purelib"))
    (site / "rest.pth").write_text("".join(f"{each}\n" for each in packages))
    for name, version in versions.items():
        record = {"METADATA": f"Name: {name}\nVersion: {version}\n", "top_level.txt": name}
        write_files(site / f"{name}-{version}.dist-info", record)
        if name == "numpy":
            install_numpy_as(site, version, real=Path(packages[-1], "numpy"))
        elif name != "tessel":
            (site / f"{name}.py").write_text(f"__version__ = {version!r}")
    return Path(folder, "bin/python")


def install_numpy_as(site, release, change="", real=Path(np.__file__).parent):
    """Make this NumPy pass for another release."""
    version = re.sub(
        r'(?m)^version = ".*"', f'version = "{release}"', (real / "version.py").read_text()
    )
    changed = {"version.py": version, "__init__.py": (real / "__init__.py").read_text() + change}
    write_files(site / "numpy", {name: text.encode() for name, text in changed.items()})
    for path in real.iterdir():
        if path.name not in (*changed, "__pycache__"):
            (site / "numpy" / path.name).symlink_to(path)
