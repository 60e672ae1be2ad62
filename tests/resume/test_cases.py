"""Each script in `cases` stops a job and resumes it, and says whether the result is right."""

from pathlib import Path

import pytest

from tests.open_bugs.test_open_bugs import CANNOT_RUN_HERE, HANG_SECONDS, no_process_left
from tests.support.commands import TESSEL, Command

CASES = sorted(Path(__file__).with_name("cases").glob("*.sh"))


@pytest.mark.parametrize("script", CASES, ids=lambda script: script.stem)
def test_case(script, tmp_path):
    settings = {"TMPDIR": str(tmp_path), "TESSEL_SLOTS": "2", "PYTHONDONTWRITEBYTECODE": "1"}
    with no_process_left(), Command(["bash", script, TESSEL], env=settings) as command:
        if (status := command.wait(HANG_SECONDS)) == CANNOT_RUN_HERE:
            pytest.skip(command.stdout.splitlines()[-1])
        assert status == 0, str(command)
        assert "RIGHT: exit 1" not in command.stdout, f"It was refused: {command}"
