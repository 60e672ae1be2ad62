"""A resume cannot undo all that a program did, so it must not undo the program's record of it."""

import pytest

from tests.files.test_second_runs import Study

MODEL = 'os.system("printf + >> m/restart && echo 1 > balance")'
SKIPS = {
    "script": f'if open("balance").read() == "0":\n    {MODEL}',
    "task": f'for leg in range(int(sync(read("balance"))), 1):\n    {MODEL}',
}


@pytest.mark.parametrize("reader", SKIPS)
def test_the_progress_that_a_program_notes_stands_with_its_work(reader, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(SKIPS[reader])
    study.run(SKIPS[reader])
    assert study.files() == {"m/restart": "0+", "balance": "1\n"}
