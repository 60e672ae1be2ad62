"""Building a Fortran model as an extension module, with no build system."""

import subprocess
import sys
import sysconfig
from pathlib import Path

import numpy as np


def build_with_f2py(folder, name, source):
    """Return the module's bytes."""
    f2py = Path(np.__file__).with_name("f2py") / "src"
    (folder / "model.f90").write_text(source)
    headers = [f"-I{path}" for path in (sysconfig.get_path("include"), np.get_include(), f2py)]
    sources = [
        "model.f90",
        f"{name}-f2pywrappers2.f90",
        f"{name}module.c",
        f2py / "fortranobject.c",
    ]
    for command in (
        [sys.executable, "-m", "numpy.f2py", "-m", name, "model.f90"],
        ["gfortran", "-shared", "-fPIC", *headers, *sources, "-o", "model.so"],
    ):
        subprocess.run(command, cwd=folder, check=True, capture_output=True)
    return (folder / "model.so").read_bytes()
