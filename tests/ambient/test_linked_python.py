"""Python may be reached through a symbolic link to its folder, as conda environments often are."""

import subprocess
import sys

SOURCE = """
import sys
sys.prefix = sys.base_prefix = sys.argv[1]
from tessel.ambient.compiled import _is_users
print(*map(_is_users, sys.argv[2:]))
"""


def test_its_own_libraries_are_not_the_users(tmp_path):
    (tmp_path / "env/lib").mkdir(parents=True)
    (link := tmp_path / "link").symlink_to("env")
    paths = "link/lib/libssl.so", "env/lib/libssl.so", "model.so"
    words = [sys.executable, "-c", SOURCE, link, *(tmp_path / path for path in paths)]
    assert subprocess.check_output(words, text=True) == "False False True\n"
