"""The order in which a task lists a folder, if its node's disk is not the job's."""

import tempfile
import textwrap
from pathlib import Path

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, write_files


def test_new_files_come_by_name_and_the_disks_keep_their_order(cluster):
    source = """
        @task
        def declared(folder: ReadDir):
            own = subprocess.run(["ls", "-U", folder], capture_output=True, text=True).stdout
            print("".join(os.listdir(folder)), "".join(own.split()))
        @task
        def undeclared(before):
            for name in "7391546":
                Path("days", name).touch()
            print("".join(os.listdir("days")).removeprefix(before))
        os.mkdir("days")
        for name in "qazwsxedcrfv":
            Path("days", name).touch()
        print("".join(os.listdir("days")))
        declared("days")
        undeclared("".join(os.listdir("days")))
    """
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        write_files(Path(folder), {SCRIPT: with_imports(textwrap.dedent(source))})
        run = cluster.runner.run(Path(folder))
    order = run.stdout.partition("\n")[0]
    assert "".join(sorted(order)) == "acdefqrsvwxz" != order, str(run)
    assert run.stdout == f"{order}\n{order} {order}\n1345679\n", str(run)
