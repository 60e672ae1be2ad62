"""A line that was stale after it may have earned trust gets none in the later runs of its job."""

import pytest

from tessel.protocol.script import FEWEST_TRUSTED_CALLS
from tests.promises.snippets import run
from tests.support.scripts import write_files

BODY = """
    from pathlib import Path
    from tessel.client.link import Link

    def tell(link, message, real=Link.tell):
        os.write(2, b"told %s\\n" % type(message).__name__.encode())
        real(link, message)

    @task
    def step(day):
        forcing = Path("forcing").read_text()
        (marks / str(day)).touch()
        return forcing

    @task
    def new_forcing(day):
        while not (marks / str(day)).exists():
            time.sleep(0.01)
        Path("forcing").write_text("2")

    Link.tell, change, marks = tell, int(sys.argv[1]), Path(tessel.untracked(sys.argv[2]))
    for day in range(change + 1):
        if day == change:
            new_forcing(day)
        seen = step(day)
    print(tessel.sync(seen))
    raise RuntimeError("stop here")
"""


@pytest.mark.parametrize("change", [0, FEWEST_TRUSTED_CALLS])
def test_a_resume_keeps_inputs_for_a_line_that_strayed_late(cluster, tmp_path, change):
    write_files(work := tmp_path / "work", {"forcing": "1"})
    (marks := tmp_path / "marks").mkdir()
    runs = [run(cluster.runner, work, BODY, args=[str(change), marks]) for _ in range(2)]
    assert [each.stdout for each in runs] == ["2\n"] * 2, str(runs[1])
    assert ["told Distrust" in each.stderr for each in runs] == [False, bool(change)]
