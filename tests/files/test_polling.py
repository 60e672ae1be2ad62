"""A script may poll a file that another program makes and removes."""

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os
    from pathlib import Path
    from tessel import WriteFile, task
    from tessel.paths.hidden import Hidden

    def exists_for_a_moment(hidden, path, exists=Hidden.exists):
        return path.endswith("/flag") or exists(hidden, path)

    @task
    def write(path: WriteFile):
        Path(path).write_text("new")

    write("out")
    Hidden.exists = exists_for_a_moment
    print(os.path.exists("flag"))
"""


def test_a_file_that_goes_during_a_look_raises_no_error(cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "False\n"), str(outcome)
