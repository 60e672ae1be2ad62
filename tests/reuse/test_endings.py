"""A kept job finishes many times, and each time applies its updates once."""

import signal

import pytest

from tests.files.test_endings import SOURCE
from tests.support.scripts import EMBEDDED, SCRIPT, write_files


@pytest.mark.parametrize("moment", ["before", "after", "last-handler"])
def test_a_kill_as_a_job_is_kept_leaves_one_that_resumes_or_refuses(moment, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE, "balance": "0"})
    how = {"env": {"TESSEL_HOME": str(tmp_path / "home")}, "options": ["--reuse"]}
    assert EMBEDDED.run(work, **how).status == 0
    assert EMBEDDED.run(work, stdin=f"{moment} {signal.SIGKILL:d}", **how).status != 0
    outcome = EMBEDDED.run(work, **how)
    assert outcome.files["balance"][1] == b"0++++"
    assert (outcome.status == 0) if moment != "last-handler" else "has finished" in outcome.stderr
