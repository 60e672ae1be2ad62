"""Tables of small scripts, kept in text files, and the rules by which a run of one is judged.

A table holds any number of cases, after an introduction that is ignored:

    === name-of-the-case
    the script
    --- helpers.py
    another file in the script's folder

A script that does not import Tessel gets that import, and those of `IMPORTS` that it uses.
Three comments change the verdict, and each marks lines of which the error must name one:

    # fails here   The oracle ends with an exception, and so must Tessel.
    # stops here   Tessel refuses the script, as the contract allows. Without this mark a refusal
                   fails the test, and with it so does the right result: then take the mark away.
    # unfit here   Tessel refuses it and says why, but starts again and gives the right result.

What a refused run prints must be the start of what the oracle prints.
"""

import os
import re
import zlib
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.support.scripts import (
    EMBEDDED,
    PYTHON,
    SCRIPT,
    SEQUENTIAL,
    assert_same,
    run_with_oracle,
)

STARTS_AGAIN = "the run is undone and starts again"
AGREED = {"TESSEL_RESUME": "undo"}  #: Lets done calls run again, in the script.
API = """import tessel
from tessel import Accumulate, Read, ReadDir, ReadFile, ReadWrite, ReadWriteDir, ReadWriteFile
from tessel import Write, WriteDir, WriteFile, barrier, put, scratch, sync, task
"""
MODULES = """collections copy csv dataclasses datetime enum functools glob heapq itertools json math
    operator os pickle random shutil subprocess sys tempfile time typing warnings"""
IMPORTS = {f"{name}.": f"import {name}\n" for name in MODULES.split()} | {
    "np.": "import numpy as np\n",
    "pd.": "import pandas as pd\n",
    "xr.": "import xarray as xr\n",
    "Path": "from pathlib import Path\n",
}


def as_advised(stopped):
    """Return the variables with which a stopped run says to run the same command again."""
    assert "the same command again (with --undo, if a line above asks" in stopped.stderr, str(
        stopped
    )
    above = stopped.stderr.rpartition("if a line above asks")[0]
    return AGREED if "if you add --undo, or set TESSEL_RESUME=undo" in above else {}


def with_imports(source):
    if re.search(r"^ *(import|from) .*tessel", source, re.MULTILINE):
        return source
    used = (line for word, line in IMPORTS.items() if re.search(rf"\b{re.escape(word)}", source))
    return "".join(used) + API + source


@dataclass(frozen=True)
class Case:
    name: str
    files: dict

    @property
    def is_refused(self):
        return bool(self.marked("stops here") or self.marked("unfit here"))

    def marked(self, comment):
        """Return the (file name, line number) of each line that carries `comment`."""
        return {
            (Path(name).name, number)
            for name, text in self.files.items()
            for number, line in enumerate(text.splitlines(), 1)
            if f"# {comment}" in line
        }


def read_table(path, **passages):
    """Yield the cases. A line that is just the name of one of `passages` stands for its text."""
    text = re.sub(r"(?m)^[A-Z_]+$", lambda line: passages.get(line[0], line[0]), path.read_text())
    _, *parts = re.split(r"^=== (\S+)\n", text, flags=re.MULTILINE)
    for name, body in zip(parts[::2], parts[1::2], strict=True):
        script, *others = re.split(r"^--- (\S+)\n", body.rstrip() + "\n", flags=re.MULTILINE)
        files = {SCRIPT: with_imports(script)} | dict(zip(others[::2], others[1::2], strict=True))
        yield Case(f"{path.stem}/{name}", files)


def runs_of(folder):
    """List the (case, way to run it) parameters for all tables in `folder`.

    Each case runs once, most on the shared cluster. To run every case in other ways, set
    TESSEL_TEST_WAYS to some of `cluster,python,embedded,sequential`.
    """
    chosen = os.environ.get("TESSEL_TEST_WAYS")
    return [
        pytest.param(case, way, id=f"{case.name}-{way}")
        for table in sorted(folder.glob("*.txt"))
        for case in read_table(table)
        for way in (chosen.split(",") if chosen else [_usual_way(case)])
    ]


def _usual_way(case):
    sampled = zlib.crc32(case.name.encode()) % 12 == 0
    return "python" if sampled or case.name.startswith("startup/") else "cluster"


def lines_named(text):
    """Find every (file name, line number) in an error message or traceback."""
    found = re.findall(r'(\w+\.py)"?(?:, line |:)(\d+)', text)
    return {(name, int(number)) for name, number in found}


def check_goes(case, actual):
    unfit = case.marked("unfit here")
    assert (STARTS_AGAIN in actual.stderr) == bool(unfit), str(actual)
    assert not unfit or unfit & lines_named(actual.stderr), f"None of {unfit} is named: {actual}"


def check_case(case, way, tmp_path, request):
    ways = {"python": PYTHON, "embedded": EMBEDDED, "sequential": SEQUENTIAL}
    runner = request.getfixturevalue("cluster").runner if way == "cluster" else ways[way]
    expected, actual = run_with_oracle(runner, tmp_path, case.files)
    failing_lines = case.marked("fails here")
    assert ("Traceback" in expected.stderr) == bool(failing_lines), f"Broken case: {expected}"

    if way != "sequential" and (allowed := case.marked("stops here")):
        assert actual.status != 0, f"The case is marked as refused, and was not: {actual}"
        assert allowed & lines_named(actual.stderr), f"None of {allowed} is named: {actual}"
        assert expected.stdout.startswith(actual.stdout), f"It printed a wrong value: {actual}"
        return
    assert_same(expected, actual)
    if way != "sequential":
        check_goes(case, actual)
    if failing_lines:
        assert expected.stderr.splitlines()[-1] in actual.stderr
        assert failing_lines & lines_named(actual.stderr), str(actual)
