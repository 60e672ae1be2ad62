"""Tessel destroys a user's bytes only where the script itself does."""


def test_what_is_dropped_is_saved_unless_it_is_present(project):
    for folder in "draft", "out":
        (project / folder).mkdir()
    contents = {"draft/same": "same", "out/same": "same", "draft/only": "only"}
    project.write('run.drop(os.path.abspath("draft"), os.path.abspath("out"))', **contents)
    assert "out/only is now in" in project.run().stderr
    assert project.saved() == [("only", "only")]
    assert not (project / "draft").exists()
