"""Putting files back as they were before a failure costs the job none of its done tasks."""

from tests.support.scripts import EMBEDDED, SCRIPT, write_files

SOURCE = """
    import os, time
    from tessel import ReadFile, WriteFile, sync, task, untracked

    @task(timeout=99)
    def draw(number):
        return os.urandom(5000)

    @task(timeout=99)
    def save(path: WriteFile, data):
        open(path, "wb").write(data)

    @task(timeout=99)
    def load(path: ReadFile):
        return open(path, "rb").read(4).hex()

    @task
    def fragile():
        while not os.path.exists(untracked("../replaced")):
            time.sleep(0.01)
        time.sleep(1)  # For the first version of the file to be freed.
        assert os.path.exists(untracked("../fixed"))

    @task(timeout=99)
    def tell(_):
        open(untracked("../replaced"), "w").close()

    save("out", draw(1))
    print(sync(load("out")), flush=True)
    fragile()
    save("out", draw(2))
    tell(load("out"))
"""


def test_a_value_that_was_printed_stays(tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: SOURCE})
    env = {"TESSEL_SLOTS": "2", "TESSEL_HOME": str(tmp_path / "home")}
    first = EMBEDDED.run(work, env=env)
    assert first.status == 1 and "AssertionError" in first.stderr, str(first)
    (tmp_path / "fixed").touch()
    second = EMBEDDED.run(work, env=env)
    assert (second.status, second.stdout) == (0, first.stdout), str(second)
