"""Done-markers around a program let the updates and rows of finished members stand."""

from tests.files.test_second_runs import Study

LINES = """for member in range(4):
    if os.path.exists(f"claim{member}"):
        continue
    open(f"claim{member}", "w").close()
    os.system("true")
    deposit("balance")
"""


def test_the_file_is_not_deleted_with_its_original(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.run(LINES)
    assert study.files()["balance"] == "0++++"


def test_a_resume_skips_those_updates(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(LINES)
    study.run(LINES)
    assert study.files()["balance"] == "0++++"


def test_rows_of_members_that_a_list_of_work_skips_stay(cluster, tmp_path):
    lines = """todo = [member for member in range(4) if not os.path.exists(f"out{member}")]
for member in todo:
    os.system(f"touch out{member}")
    with open("rows", "a") as file:
        file.write(str(member + len(read("balance"))))
    assert member != %d"""
    study = Study(cluster.runner, tmp_path)
    study.run(lines % 1, status=1)
    study.run(lines % 2, status=1)
    study.run(lines % 9)
    assert study.files()["rows"] == "1234"
