"""What the script itself does to a file is done once, however often its job is resumed."""

import pytest

from tests.files.test_second_runs import Study

STEP = """
import json, sqlite3
import numpy as np

@task
def square(number):
    time.sleep(0.2)
    return number**2

def step(number):
    {}

for number in range(int(open("../count").read())): step(number)
"""
ADD = 'Path("balance").write_text(Path("balance").read_text() + str(number))'
WAYS = {
    "counter": ADD,
    "in-place": 'with open("balance", "r+") as file: file.read(); file.write(str(number))',
    "replaced": """text = open("balance").read()
    Path("new").write_text(text + str(sync(square(number))))
    os.replace("new", "balance")""",
    "new-index": """index = json.load(open("index")) if os.path.exists("index") else []
    with open("index", "w") as file: json.dump([*index, number], file)""",
    "new-index-and-rows": """index = json.load(open("index")) if os.path.exists("index") else []
    print(number, file=open("rows", "a"))
    with open("index", "w") as file: json.dump([*index, number], file)""",
    "beside-a-folder": f"""if not os.path.exists(f"run{{number}}"):
        os.mkdir(f"run{{number}}")
    {ADD}""",
    "then-a-task": ADD + '\n    print(read("balance"))',
    "checkpoint": """if int(open("balance").read()) <= number:
        print(number, file=open("rows", "a"))
        Path("balance").write_text(str(number + 1))""",
    "checkpoint-of-programs": """if int(open("balance").read()) <= number:
        os.system(f"echo {number} >> rows")
        Path("balance").write_text(str(number + 1))""",
    "skipped-if-done": f"""if os.path.exists(f"done{{number}}"):
        return
    {ADD}
    Path(f"done{{number}}").touch()""",
}
MARKED = {
    "row": 'with open("rows", "a") as file: print(square(number), file=file)',
    "own-file": 'with open(f"row{number}", "w") as file: print(square(number), file=file)',
    "saved": 'np.savetxt(f"row{number}", [square(number)])',
}


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


def script(study, count, lines):
    (study.work / "../count").write_text(str(count))
    return STEP.format(lines)


def check_last_run(study, lines, tmp_path):
    unbroken = Study(study.runner, tmp_path / "unbroken")
    resumed = study.run(script(study, 5, lines))
    assert resumed.stdout == unbroken.run(script(unbroken, 5, lines), "--sequential").stdout
    assert study.files() == unbroken.files()
    assert study.is_tidy()


@pytest.mark.parametrize("way", WAYS)
def test_an_update_is_applied_once(way, study, tmp_path):
    study.fail(script(study, 3, WAYS[way]))
    study.crash(script(study, 4, WAYS[way]))
    check_last_run(study, WAYS[way], tmp_path)


def test_so_it_is_from_another_home(study, tmp_path):
    study.crash(script(study, 3, ADD))
    study.home = tmp_path / "another"
    check_last_run(study, ADD, tmp_path)


def test_an_edit_between_the_runs_stays(study):
    study.fail(script(study, 2, ADD))
    (study.work / "balance").write_text("edited")
    assert "--keep" in study.run(script(study, 2, ADD), status=1).stderr
    study.run(script(study, 2, ADD), "--keep=balance")
    assert study.files()["balance"] == "edited01"


def test_an_analysis_reads_the_updated_file(study):
    study.fail(script(study, 2, ADD))
    analysis = script(study, 0, ADD) + 'print(open("balance").read())'
    assert study.run(analysis).stdout == "001\n"


@pytest.mark.parametrize("way", MARKED)
def test_a_marker_does_not_outlive_the_pending_text_before_it(way, study, tmp_path):
    lines = f"""if os.path.exists(f"done{{number}}"):
        return
    {MARKED[way]}
    Path(f"done{{number}}").touch()"""
    study.crash(script(study, 3, lines))
    check_last_run(study, lines, tmp_path)


def test_a_marker_does_not_outlive_the_pending_rows_of_a_file_that_is_still_open(study):
    lines = """file = open("rows", "a")
if not os.path.exists("done"):
    print(square(3), file=file)
    Path("done").touch()
"""
    study.crash(script(study, 0, "pass") + lines)
    study.run(script(study, 0, "pass") + lines + "file.close()")
    assert study.files()["rows"] == "9\n"


@pytest.mark.parametrize("is_open", [True, False])
def test_lines_that_another_program_appends_meanwhile_stay(is_open, study):
    lines = """
@task
def held():
    while not os.path.exists(untracked("../go")):
        time.sleep(0.01)
    return "ours"

with open("balance", "a") as file:
    row = held()
    Path(untracked("../written")).touch()
    print(row, file=file)
"""
    path = study.work / "balance"
    early = path.open("a") if is_open else None
    with study.start(lines) as running:
        running.wait_for((study.work / "../written").exists, "the row")
        with early or path.open("a") as file:
            file.write("theirs\n")
        (study.work / "../go").touch()
        assert running.finish().status == 0
    assert path.read_text() == "0theirs\nours\n"
