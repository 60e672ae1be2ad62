"""The tasks of a batch array run one command in one folder, each on its own file."""

import pytest

from tessel.script.start.software import may_use_variable
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

SOURCE = """
    import os, sys, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    step("state" + os.environ.get("SLURM_ARRAY_TASK_ID", "1"))
    tessel.barrier()
    sys.exit(3 if sys.stdin.read() else 0)
"""


@pytest.fixture
def run(cluster, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE, "state1": "", "state2": ""})

    def run(index, stdin="", runner=cluster.runner, **options):
        env = {"SLURM_ARRAY_TASK_ID": str(index)} if index else {}
        status = runner.run(work, env=env, stdin=stdin, **options).status
        return status, (work / "state1").read_text(), (work / "state2").read_text()

    return run


@pytest.mark.parametrize("name", ["", "study{}"])
def test_a_task_leaves_another_tasks_job_alone(name, run):
    def named(index):
        return ["--job", name.format(index)] if name else []

    assert run(1, "stop", options=named(1)) == (3, "+", "")
    assert run(2, options=named(2)) == (0, "+", "+")
    assert run(1, options=named(1)) == (0, "+", "+")


def test_tasks_with_one_name_are_one_job(run):
    options = ["--job", "study"]
    assert run(1, "stop", options=options) == (3, "+", "")
    assert run(2, options=options) == (0, "+", "+")
    assert run(1, options=options) == (0, "+", "+")


def test_a_task_on_another_cluster_is_not_refused(run):
    assert run(1, "stop") == (3, "+", "")
    assert run(2, runner=EMBEDDED) == run(1) == (0, "+", "+")


@pytest.mark.parametrize(("first", "second"), [(None, 1), (1, None)])
def test_a_job_resumes_if_only_one_run_has_an_index(first, second, run):
    assert run(first, "stop") == (3, "+", "")
    assert run(second) == (0, "+", "")
    assert run(first) == (0, "++", "")


@pytest.mark.parametrize(("use", "status"), [("print", 0), ("str", 1)])
def test_a_chain_of_restarts_repeats_no_update(use, status, run, tmp_path):
    index = 'os.environ.get("SLURM_ARRAY_TASK_ID", "1")'
    source = SOURCE.replace(f'step("state" + {index})', f'{use}({index})\n    step("state1")')
    write_files(tmp_path / "work", {SCRIPT: source})
    assert run(1, "stop") == (3, "+", "")
    assert run(2) == (status, "+", "")


@pytest.mark.parametrize(
    ("shown", "second"),
    [("slot", (0, "+", "")), ("os.getpid(), str(slot)", (0, "+", "")), ("id(slot)", (1, "+", ""))],
)
def test_an_index_that_is_named_only_to_be_printed_makes_no_job(shown, second, run, tmp_path):
    index = 'os.environ.get("SLURM_ARRAY_TASK_ID", "1")'
    lines = f'slot = {index}\n    print("in", {shown})\n    step("state1")'
    write_files(tmp_path / "work", {SCRIPT: SOURCE.replace(f'step("state" + {index})', lines)})
    assert run(1, "stop") == (3, "+", "")
    assert run(2) == second


@pytest.mark.parametrize(("call", "is_used"), [("log.info", False), ("logreg.set_params", True)])
def test_only_a_loggers_methods_pass_for_printing(call, is_used, tmp_path):
    write_files(tmp_path, {SCRIPT: f'{call}(int(os.environ["INDEX"]))'})
    assert may_use_variable(tmp_path / SCRIPT, "INDEX") == is_used


ROWS = """
    import os, sys, tessel, time
    member = os.environ["SLURM_ARRAY_TASK_ID"]
    order = sys.stdin.read()
    for trial in range(2):
        value = int(tessel.task(lambda trial: trial)(trial))
        with open({table}, "a") as table:
            table.write(f"{{member}}:{{value}} ")
        assert order != "stop"
        while order == "wait" and not os.path.exists(tessel.untracked("../go")):
            time.sleep(0.05)
"""


def test_a_stopped_tasks_rows_stay_in_a_shared_table(run, tmp_path):
    write_files(tmp_path / "work", {SCRIPT: ROWS.format(table='"state1"')})
    run(1, "stop")
    assert run(2) == (0, "1:0 2:0 2:1 ", "")


def test_two_stopped_tasks_add_each_row_once(run, tmp_path):
    write_files(tmp_path / "work", {SCRIPT: ROWS.format(table='"state" + member')})
    for index, order in (1, "stop"), (3, ""), (2, "stop"), (1, ""):
        run(index, order)
    assert run(2) == (0, "1:0 1:1 ", "2:0 2:1 ")


def test_a_stopped_task_resumes_while_another_runs(cluster, run, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: ROWS.format(table='"state" + member')})
    run(1, "stop")
    with cluster.runner.start(work, env={"SLURM_ARRAY_TASK_ID": "2"}, stdin="wait") as other:
        other.wait_for((work / "state2").read_text, "its first row")
        assert run(1) == (0, "1:0 1:1 ", "2:0 ")
        (tmp_path / "go").touch()
        assert other.finish().status == 0
    assert (work / "state2").read_text() == "2:0 2:1 "


@pytest.mark.parametrize(
    "reading", ["os.environ[{}]", "next(filter(None, map(os.getenv, ['MEMBER', {}])))"]
)
def test_an_index_that_a_package_reads_makes_a_job(reading, run, tmp_path):
    name = '"SLURM_ARRAY_TASK_ID"'
    script = ROWS.replace(f"member = os.environ[{name}]", "from model.settings import member")
    settings = f"import os\nmember = {reading.format(name)}"
    files = {SCRIPT: script.format(table='"state1"'), "model/settings.py": settings}
    write_files(tmp_path / "work", files)
    run(1, "stop")
    assert run(2) == (0, "1:0 2:0 2:1 ", "")


HEADED = """
    import os, sys, time, tessel

    @tessel.task
    def model(out: tessel.WriteFile, gate):
        while not os.path.exists(gate):
            time.sleep(0.05)
        open(out, "w").close()

    model(sys.argv[1], gate := tessel.untracked(os.path.abspath("../go")))
    is_new = not os.path.exists("table") {more}
    with open("table", "a") as table:
        table.write("member " * is_new + sys.argv[1] + " ")
    if not os.path.exists(gate):
        os.kill(os.getpid(), 9)
"""


@pytest.mark.parametrize("more", ["", 'or not open("table").read()'])
def test_killed_members_resume_in_any_order_unless_they_read_their_table(more, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: HEADED.format(more=more)})
    assert [EMBEDDED.run(work, args=[member]).status for member in "ab"] == [-9, -9]
    (tmp_path / "go").touch()
    second = EMBEDDED.run(work, args=["b"])
    assert (second.status, "ahead of its" in second.stderr) == (bool(more),) * 2, str(second)
    if not more:
        first = EMBEDDED.run(work, args=["a"])
        assert (first.status, first.files["table"][1]) == (0, b"member a b "), str(first)
