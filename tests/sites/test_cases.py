"""Each script in `cases` sets up a site of its own, and says whether the result is right."""

from pathlib import Path

import pytest

from tests.open_bugs.test_open_bugs import no_process_left, run_shell

CASES = sorted(Path(__file__).with_name("cases").glob("*.sh"))


@pytest.mark.parametrize("script", CASES, ids=lambda script: script.stem)
def test_case(script, tmp_path):
    with no_process_left():
        fault = run_shell(script, tmp_path, {"TMPDIR": str(tmp_path)})
    assert not fault, fault
