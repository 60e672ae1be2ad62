"""A file that the script claims with mode "x" is a done-marker."""

from tests.files.test_second_runs import BEFORE, Study


def test_a_claimed_file_that_was_left_open_is_written(cluster, tmp_path):
    study = Study(cluster.runner, tmp_path)
    lines = """for member in "012":
    try:
        file = open(member, "x")
    except FileExistsError:
        continue
    with file:
        text = sync(read("balance"))
        assert member != "1" or %s
        file.write(text)"""
    study.run(lines % False, status=1)
    study.run(lines % True)
    assert study.files() == BEFORE | dict.fromkeys("012", "0")
