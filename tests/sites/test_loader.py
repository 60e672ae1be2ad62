"""What a process reads as it starts reaches workers, though their cluster started without it."""

import subprocess

import pytest

from tests.support.scripts import assert_same, run_with_oracle

PROBE = """
    import ctypes, locale, os
    {first}
    from tessel import sync, task

    @task
    def probe():
        return {expression}, os.environ.get("LD_LIBRARY_PATH")

    print(sync(probe()))
"""


@pytest.fixture
def modules(tmp_path):
    """Two versions of one library, as `module load` would offer them."""
    for version in "12":
        (tmp_path / version).mkdir()
        build = ["cc", "-shared", "-xc", "-", "-o", tmp_path / version / "libmodel.so"]
        subprocess.run(build, input=f"int version() {{ return {version}; }}".encode(), check=True)
    return tmp_path


def compare(cluster, tmp_path, env, expression, first=""):
    files = {"script.py": PROBE.format(first=first, expression=expression)}
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, env=env)
    assert expected.status == 0, expected
    assert_same(expected, actual)


def test_library_path(cluster, modules):
    env = {"LD_LIBRARY_PATH": f"{modules}/2"}
    compare(cluster, modules, env, "ctypes.CDLL('libmodel.so').version()")


def test_a_library_path_that_the_script_sets_comes_too_late(cluster, modules):
    env, first = (
        {"LD_LIBRARY_PATH": f"{modules}/2"},
        f"os.environ['LD_LIBRARY_PATH'] = '{modules}/1'",
    )
    compare(cluster, modules, env, "ctypes.CDLL('libmodel.so').version()", first)


def test_preloaded_library(cluster, modules):
    env = {"LD_PRELOAD": f"{modules}/2/libmodel.so"}
    compare(cluster, modules, env, "ctypes.CDLL(None).version()")


def test_text_encoding_and_a_value_that_is_no_text(cluster, tmp_path):
    env = {"LC_ALL": "C", "PYTHONUTF8": "0", "PLACE": "\udcff"}
    expression = "locale.getpreferredencoding(), os.environb[b'PLACE']"
    compare(cluster, tmp_path, env, expression)
