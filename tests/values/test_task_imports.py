"""Which of a task's own imports a template may make for it."""

import os

import pytest

from tessel.values import origin, task_imports


@pytest.fixture(autouse=True)
def unchanged_environment(monkeypatch):
    monkeypatch.setattr(origin, "environment", os.environ)


def found(*body, top="", decorator="@task"):
    return task_imports.find([top, "\n    ".join([f"{decorator}\ndef step():", *body])])


@pytest.mark.parametrize("decorator", ["@task", "@tessel.task(cores=2)"])
def test_the_imports_that_a_task_begins_with_in_their_order(decorator):
    body = '"""A step."""', "import os, xarray as xr", "from scipy import stats", "return 1"
    assert found(*body, decorator=decorator) == ["xarray", "scipy", "scipy.stats"]


@pytest.mark.parametrize(
    "body",
    [
        ["if wanted: import pandas"],
        ["try:", "    import pandas", "finally: pass"],
        ["prepare()", "import pandas"],
        ["import my_settings", "import pandas"],
        ["from . import pandas"],
        ["import netCDF4"],
    ],
)
def test_no_import_that_may_be_skipped_or_prepared_for(body):
    assert found(*body) == []


def test_none_of_a_function_that_is_no_task():
    assert found("import pandas", decorator="@cache") == []


@pytest.mark.parametrize(
    "line",
    [
        "os.environ['SCIPY_ARRAY_API'] = '1'",
        "os.environ[name] += ':x'",
        "os.environ |= settings",
        "os.environ.update(A='1')",
        "os.environ.setdefault('A', '1')",
        "os.environ.pop('A')",
        "del os.environ['A']",
        "from os import environ as settings",
        "with mock.patch.dict(os.environ, A='1'): pass",
        "os.putenv('A', '1')",
        "from dotenv import load_dotenv",
        "sys.modules['numexpr'] = None",
        "def setup():\n    sys.path.insert(0, 'vendor')",
    ],
)
def test_none_if_any_line_may_change_what_an_import_finds(line):
    assert found("import pandas", top=line) == []


@pytest.mark.parametrize(
    "line",
    [
        "home = os.environ['HOME']",
        "level = os.environ.get('LEVEL')",
        "os.environ['OMP_NUM_THREADS'] = '1'",
    ],
)
def test_reads_and_numbers_of_threads_do_no_harm(line):
    assert found("import pandas", top=line) == ["pandas"]


def test_none_if_a_library_has_set_a_variable(monkeypatch):
    monkeypatch.setattr(origin, "environment", dict(os.environ))
    monkeypatch.setenv("PANDAS_COPY_ON_WRITE", "1")
    assert found("import pandas") == []
