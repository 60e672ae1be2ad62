"""A done-marker may come before its update, and a program between them."""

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


def test_a_resume_makes_those_updates_once(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    study.fail(LINES)
    study.run(LINES)
    assert study.files()["balance"] == "0++++"
