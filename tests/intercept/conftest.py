import functools
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.intercept.observed import Observed
from tests.undo.conftest import project, top

__all__ = ["project", "top"]

_COMPILERS = {".c": ("cc",), ".f90": ("gfortran",), ".go": ("go", "build")}


@pytest.fixture(scope="module")
def build(tmp_path_factory):
    """Compiles one of `programs`, and returns its path."""

    @functools.cache
    def compile_once(name, *flags, compiler=None):
        source, folder = (
            Path(__file__).with_name("programs") / name,
            tmp_path_factory.mktemp("built"),
        )
        words = (compiler,) if compiler else _COMPILERS[source.suffix]
        if not shutil.which(words[0]):
            pytest.skip(f"it needs {words[0]}")
        subprocess.run([*words, "-o", folder / source.stem, source, *flags], check=True, cwd=folder)
        return str(folder / source.stem)

    return compile_once


@pytest.fixture
def observed(top):
    return Observed(top)
