"""What the script itself appends to a file is there once, however often its job is resumed."""

import pytest

from tests.files.test_second_runs import Study

ROWS = """
@task
def square(number):
    import logging
    logging.warning("square %d", number)
    return number**2

def add(number):
    {}
"""
WAYS = {
    "reopened": 'with open("rows", "a") as file: print(square(number), file=file)',
    "synced": 'with open("rows", "a") as file: print(sync(square(number)), file=file)',
    "queued-then-updated": """with open("rows", "a") as file: print(square(number), file=file)
    number == 1 and deposit("rows")""",
    "never-closed": 'globals().setdefault("file", open("rows", "a")).write(f"{square(number)}\\n")',
    "header-if-new": """is_new = not os.path.exists("rows")
    with open("rows", "a") as file:
        file.write("head\\n" * is_new + f"{square(number)}\\n")""",
    "header-first": """if not os.path.exists("rows"):
        Path("rows").write_text("head\\n")
    print(square(number), file=open("rows", "a"))""",
    "read-between": """print(square(number), file=open("rows", "a"))
    print(open("rows").read())""",
    "log": """import logging
    logging.basicConfig(filename="rows")
    sync(square(number))""",
    "read-by-a-task": """print(square(number), file=open("rows", "a"))
    print(read("rows"))""",
    "updated-by-a-task": """print(square(number), file=open("rows", "a"))
    deposit("rows")""",
    "skipped-if-done": """if os.path.exists(f"done{number}"):
        return
    with open("rows", "a") as file:
        file.write("head\\n" * (not file.tell()) + f"{square(number)}\\n")
    Path(f"done{number}").touch()""",
    "beside-a-marker": """if not os.path.exists(f"done{number}"):
        os.mkdir(f"done{number}")
    is_new = not os.path.exists("rows")
    with open("rows", "a") as file:
        file.write("head\\n" * is_new + f"{square(number)}\\n")""",
}
LOOP = 'for number in range(int(open("../count").read())): add(number)\n'
SHOW = 'print(open("rows").read())\n'


@pytest.fixture
def study(cluster, tmp_path):
    return Study(cluster.runner, tmp_path)


def script(study, count, way="reopened"):
    (study.work / "../count").write_text(str(count))
    return ROWS.format(WAYS[way]) + LOOP


@pytest.mark.parametrize("start", ["", "old\n"])
@pytest.mark.parametrize("way", WAYS)
def test_rows_are_added_once(way, start, study, cluster, tmp_path):
    unbroken = Study(cluster.runner, tmp_path / "unbroken")
    for each in (study, unbroken) if start else ():
        (each.work / "rows").write_text(start)
    study.fail(script(study, 3, way))
    study.crash(script(study, 2, way))
    resumed = study.run(script(study, 5, way) + SHOW)
    assert resumed.stdout == unbroken.run(script(unbroken, 5, way) + SHOW, "--sequential").stdout
    assert (study.files(), study.saved()) == (unbroken.files(), [])
    assert study.is_tidy()


def test_so_they_are_from_another_home(study, tmp_path):
    study.crash(script(study, 2))
    study.home = tmp_path / "other"
    study.run(script(study, 3))
    assert study.files()["rows"] == "0\n1\n4\n"


def test_other_rows_replace_those_of_the_last_run_which_are_saved(study):
    study.fail(script(study, 3))
    study.run(script(study, 3).replace("number**2", "number**3"))
    assert (study.files()["rows"], study.saved()) == ("0\n1\n8\n", ["rows=0\n1\n4\n"])


def test_a_note_that_the_user_has_added_stays(study):
    study.fail(script(study, 1))
    (study.work / "rows").write_text("0\nmine\n")
    study.run(script(study, 1))
    assert study.files()["rows"] == "0\nmine\n"


def test_rows_are_there_once_though_other_jobs_add_between_the_runs(study):
    for count in 1, 2:
        study.fail(script(study, count))
        study.run('print("other", file=open("rows", "a"))', "--job", study.work.parent.name)
    study.run(script(study, 3))
    assert study.files()["rows"] == "0\n1\n4\nother\nother\n"


def test_rows_of_another_job_stay(study):
    other = 'subprocess.run([sys.executable, "-m", "tessel", "run", "../other.py"], check=True)'
    (study.work / "../other.py").write_text('print("other", file=open("rows", "a"))')
    study.fail(script(study, 1) + f"import sys; {other}")
    assert "others added" in study.run(script(study, 1)).stderr
    assert study.files()["rows"] == "other\n0\n"


@pytest.mark.parametrize("how", ["fresh", "untracked"])
def test_rows_can_be_left_alone(how, study):
    lines = 'untracked("rows")\n' * (how == "untracked") + script(study, 2)
    study.fail(lines)
    study.run(lines, *["--fresh"] * (how == "fresh"))
    assert study.files()["rows"] == "0\n1\n0\n1\n"
    assert study.is_tidy()


@pytest.mark.parametrize("rest", ["", 'open("rows", "a").close()\n'])
def test_an_analysis_reads_the_rows_of_the_last_run(rest, study):
    study.fail(rest + script(study, 3))
    assert study.run(rest + script(study, 0) + SHOW).stdout == "0\n1\n4\n\n"
    assert (study.files()["rows"], study.saved()) == ("0\n1\n4\n", [])


@pytest.mark.parametrize("options", [["--keep"], []])
def test_a_new_line_adds_to_the_rows_of_the_last_run_or_they_are_saved(options, study):
    study.fail(script(study, 3))
    study.run(script(study, 0) + 'print("sum", file=open("rows", "a"))', *options)
    expected = ("0\n1\n4\nsum\n", []) if options else ("sum\n", ["rows=0\n1\n4\n"])
    assert (study.files()["rows"], study.saved()) == expected


def test_a_run_that_reads_the_rows_first_does_not_see_the_last_runs(study):
    (study.work / "rows").write_text("old\n")
    study.fail(script(study, 2))
    assert study.run(SHOW + script(study, 2)).stdout == "old\n\n"
    assert study.files()["rows"] == "old\n0\n1\n"
