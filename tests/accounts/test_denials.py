"""Tasks run as the cluster's owner, in a folder where only the script's account has rights."""

SOURCE = """
import glob, os
from pathlib import Path
from tessel import barrier, task

@task
def simulate(member):
    os.system(f"echo {member} >> table")
    Path(f"member{member}").touch()
    return glob.glob("data/*.txt")

os.chmod("..", 0o755), os.chmod(".", 0o755), os.mkdir("data", 0o700)
Path("data/a.txt").touch(), Path("table").write_text("title\\n")
print([simulate(member) for member in range(2)])
barrier()
print(Path("table").read_text().split())
"""


def test_a_task_is_denied_only_what_the_script_would_be(ann, bob):
    with ann.running("--nodes=2", "--slots=1"):
        ann.admit(bob, "--as-owner")
        assert bob.run_script(SOURCE) == "[['data/a.txt'], ['data/a.txt']]\n['title', '0', '1']\n"
