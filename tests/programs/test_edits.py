"""Random programs are edited between runs, and the last version matches the oracle."""

import random
import re

import pytest

from tests.programs.test_programs import SEEDS, DyingProgram
from tests.support.scripts import ORACLE, SCRIPT, assert_same, write_files

CALL = re.compile(r"(\w+ = )?(work|report|add|change)\(")


class SteadyProgram(DyingProgram):
    def statements(self):
        statements = super().statements()
        del statements[self.death]
        return statements


def earlier_version(source, generator):
    """Leave a few calls out and swap a few, and stop without finishing the job."""
    lines = source.splitlines()
    calls = [at for at, line in enumerate(lines) if CALL.match(line)][-40:]
    for at in generator.sample(calls, 2):
        if at + 1 in calls:
            lines[at : at + 2] = lines[at + 1], lines[at]
    for at in generator.sample(calls, 2):
        lines[at] = ""
    return "\n".join([*lines, "import os; os.kill(os.getpid(), 9)"])


@pytest.mark.parametrize("seed", SEEDS[::2])
def test_edited_program_resumes_to_the_right_answer(seed, cluster, tmp_path):
    source, generator = SteadyProgram(seed).source(length=80), random.Random(seed)
    for _ in range(2):
        write_files(tmp_path / "work", {SCRIPT: earlier_version(source, generator)})
        assert cluster.runner.run(tmp_path / "work").status != 0
    for name in "expected", "work":
        write_files(tmp_path / name, {SCRIPT: source})
    actual = cluster.runner.run(tmp_path / "work")
    expected = ORACLE.run(tmp_path / "expected")
    assert_same(expected, actual)  # It names each path that they did, so no leftover comes back.
    assert actual.report["skipped"]
