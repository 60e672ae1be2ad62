"""A program's updates are made once, however the script decides whether to start it."""

import pytest

from tests.files.test_second_runs import Study

MODEL = 'os.system("printf + >> m/restart && echo 1 > balance")'
SKIPS = {
    "script": f'if open("balance").read() == "0":\n    {MODEL}',
    "task": f'for leg in range(int(sync(read("balance"))), 1):\n    {MODEL}',
}


@pytest.mark.parametrize("reader", SKIPS)
def test_the_progress_that_a_program_notes_goes_back_with_its_work(reader, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(SKIPS[reader])
    study.run(SKIPS[reader])
    assert study.files() == {"m/restart": "0+", "balance": "1\n"}


EDITS = [
    'os.system("printf + >> balance")',
    'subprocess.run(["sed", "-i", "s/$/+/", "balance"])',
    'subprocess.run("printf + | tee -a ../balance", shell=True, cwd="m", capture_output=True)',
]


@pytest.mark.parametrize("edit", EDITS)
def test_a_text_tools_change_to_a_tasks_input_goes_back(edit, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    lines = f'for _ in range(2):\n    print(sync(read("balance")))\n    {edit}'
    study.fail(lines)
    study.crash(lines)
    assert study.run(lines).stdout == "0\n0+\n"
    assert study.files()["balance"] == "0++"


@pytest.mark.parametrize(
    "guard", ['if not os.path.exists("done")', 'if sync(read("balance")) == "0"']
)
def test_so_it_does_if_a_resume_could_skip_its_line(guard, cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    lines = f'{guard}:\n    sync(read("balance"))\n    {EDITS[0]}\n    Path("done").touch()'
    study.fail(lines)
    study.run(lines)
    assert study.files()["balance"] == "0+"
