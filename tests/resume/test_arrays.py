"""The tasks of a batch array run one command in one folder, each on its own file."""

import pytest

from tessel.script.start.steering import is_steered_by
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


@pytest.mark.parametrize("options", [[], ["--job", "study"]])
def test_a_task_leaves_another_tasks_job_alone(options, run):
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


@pytest.mark.parametrize(("use", "status"), [("print", 0), ("str", 0), ("len", 1)])
def test_a_chain_of_restarts_repeats_no_update(use, status, run, tmp_path):
    index = 'os.environ.get("SLURM_ARRAY_TASK_ID", "1")'
    source = SOURCE.replace(f'step("state" + {index})', f'{use}({index})\n    step("state1")')
    write_files(tmp_path / "work", {SCRIPT: source})
    assert run(1, "stop") == (3, "+", "")
    assert run(2) == (status, "+", "")


@pytest.mark.parametrize(("shown", "second"), [("slot", (0, "+", "")), ("len(slot)", (1, "+", ""))])
def test_an_index_that_is_named_only_to_be_printed_makes_no_job(shown, second, run, tmp_path):
    index = 'os.environ.get("SLURM_ARRAY_TASK_ID", "1")'
    lines = f'slot = {index}\n    print("in", {shown})\n    step("state1")'
    write_files(tmp_path / "work", {SCRIPT: SOURCE.replace(f'step("state" + {index})', lines)})
    assert run(1, "stop") == (3, "+", "")
    assert run(2) == second


CHAIN = """
    import logging, os, pathlib, sys, tessel
    slot = os.environ["SLURM_ARRAY_TASK_ID"]
    {label}

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    for year in range(3):
        step("state1")
        tessel.barrier()
        with open("state2", "a") as rows:
            rows.write(str(year))
        assert year != int(os.path.getsize("../stop"))
"""


@pytest.mark.parametrize("is_embedded", [False, True])
def test_a_chain_whose_index_names_a_log_is_one_job(is_embedded, cluster, run, tmp_path):
    label = 'logging.basicConfig(filename=f"slot{slot}.log")'
    write_files(tmp_path / "work", {SCRIPT: CHAIN.format(label=label)})
    runner, ends = EMBEDDED if is_embedded else cluster.runner, []
    for slot, stop in (1, 0), (2, 1), (3, 9), (2, 9):
        (tmp_path / "stop").write_text("x" * stop)
        ends.append(run(slot, runner=runner))
    assert ends == [(1, "+", "0"), (1, "++", "01"), (0, "+++", "012"), (0, "++++++", "012012")]


def test_tasks_that_differ_only_in_the_file_that_they_add_to_add_each_row_once(run, tmp_path):
    source = CHAIN.format(label="").replace('"state2"', '"state" + slot')
    write_files(tmp_path / "work", {SCRIPT: source.replace('step("state1")', "pass")})
    for slot, stop in (1, 1), (2, 9), (1, 9):
        (tmp_path / "stop").write_text("x" * stop)
        end = run(slot)
    assert end == (0, "012", "012")


@pytest.mark.parametrize(
    ("lines", "steers"),
    [
        ('open(f"ended.{slot}", "w").close()', False),
        ('name = "log" + slot.zfill(2)\nlog = Path(name).open("a")', False),
        ('with open("slots", mode="a") as file:\n file.write(slot)', False),
        ("step(slot)", True),
        ("member = int(slot) - 1\nstep(members[member])", True),
        ('open(f"in.{slot}").read()', True),
        ("os.chdir(slot)", True),
        ('config["member"] = slot', True),
        ('if slot == "1":\n step()', True),
        ("[step() for _ in slot]", True),
        ("def save(member): step(member)\nsave(slot)", True),
        ('@task\ndef step(): open(slot, "w")', True),
    ],
)
def test_what_counts_as_a_change_of_work(lines, steers):
    assert is_steered_by("INDEX", [f'slot = os.environ.get("INDEX")\n{lines}']) == steers
