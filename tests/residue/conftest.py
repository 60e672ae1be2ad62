from pathlib import Path

import pytest

from tests.support.models import build_with_f2py


@pytest.fixture(scope="package")
def fortran(tmp_path_factory):
    """The bytes of an extension module, `fortran`, with the routines of `model.f90`."""
    source = Path(__file__).with_name("model.f90").read_text()
    return build_with_f2py(tmp_path_factory.mktemp("f2py"), "fortran", source)
