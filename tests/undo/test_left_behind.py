"""A process that a recorded program leaves behind prints in order with the script."""

import os
import subprocess

from tests.support.cases import with_imports
from tests.support.commands import TIMEOUT_SECONDS
from tests.support.scripts import SCRIPT, write_files

SOURCE = """
os.mkfifo("there"), os.mkfifo("back")
os.system("(while read word; do echo program; echo >&3; done < there 3> back) &")
with open("there", "wb", 0) as there, open("back", "rb", 0) as back:
    for _ in range(300):
        there.write(b"\\n"), back.read(1), os.write(1, b"script\\n")
"""


def test_lines_alternate_in_a_pipe(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: with_imports(SOURCE)})
    words = ["sh", "-c", '"$@" && echo end', "sh", *cluster.runner.words, SCRIPT]
    printed = subprocess.check_output(
        words, cwd=tmp_path, env=os.environ | cluster.runner.env, timeout=TIMEOUT_SECONDS
    )
    assert printed == b"program\nscript\n" * 300 + b"end\n"
