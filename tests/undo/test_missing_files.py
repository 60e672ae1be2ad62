"""A missing file is a conflict only if it was there before the job."""

import shutil

import pytest

#: As a folder that a node has unpacked comes in: with files that the observer has not seen made.
ARRIVE = """
unpacked = Path(os.environ["CONTROL"], "unpacked")
unpacked.mkdir()
(unpacked / "piece").write_text("one")
os.mkdir("out")
"""
WAYS = {
    "moved": 'unpacked.rename("draft"); os.rename("draft/piece", "out/piece"); os.rmdir("draft")',
    "changed": 'unpacked.rename("out"); open("out/piece", "r+b", 0).write(b"o")',
}


@pytest.mark.parametrize("way", WAYS)
def test_the_files_that_came_in_a_new_folder_may_be_removed(project, way):
    project.write(ARRIVE + WAYS[way])
    project.stop()
    shutil.rmtree(project / "out")
    assert not project.run().stderr
    assert project.read("out/piece") == "one"


def test_an_old_file_that_went_through_a_new_folder_is_missed(project):
    script = """
        os.mkdir("draft")
        os.rename("tas", "draft/tas")
        os.rename("draft", "out")
        os.rename("out/tas", "result")
        """
    project.write(script, tas="300")
    project.stop()
    (project / "result").unlink()
    assert f"{project / 'result'}, and someone else has removed it" in project.refusal()
