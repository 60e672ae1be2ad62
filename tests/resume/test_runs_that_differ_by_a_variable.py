"""They are one job, and the run that finishes it does not forget what the others have changed."""

import pytest

from tests.support.scripts import EMBEDDED, SCRIPT, write_files

SOURCE = """
    import os, sys, tessel
    member = os.environ["MEMBER"]

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    os.mkdir(f"out{member}")
    for year in range(2):
        step(f"state{member}")
        tessel.barrier()
        with open(f"rows{member}", "a") as rows:
            rows.write(str(year))
        assert not sys.stdin.read()
"""
STAGES = """
    import os, sys, tessel

    @tessel.task
    def step(path: tessel.ReadWriteFile):
        with open(path, "a") as file:
            file.write("+")

    for year in range(years := int(os.environ["YEARS"])):
        step("state")
        with open("rows", "a") as rows:
            rows.write(str(year))
    if not years:
        {report}
    tessel.barrier()
    assert not sys.stdin.read()
"""


@pytest.fixture(params=["cluster", "embedded"])
def run(request, cluster, tmp_path):
    runner = cluster.runner if request.param == "cluster" else EMBEDDED
    write_files(
        work := tmp_path / "work", {SCRIPT: SOURCE, "state1": "", "state2": "", "state3": ""}
    )

    def run(member, *options, stop=False):
        env = {"MEMBER": str(member), "TESSEL_HOME": f"{tmp_path}/home"}
        outcome = runner.run(work, env=env, stdin="stop" * stop, options=options)
        assert outcome.status == stop, str(outcome)
        return (work / f"state{member}").read_text(), (work / f"rows{member}").read_text()

    run(1, stop=True)
    return run


def test_a_stopped_member_is_updated_once_after_others_have_finished(run, tmp_path):
    assert run(2, stop=True) == ("+", "0")
    assert run(3) == run(1) == run(2) == ("++", "01")
    assert not list(tmp_path.glob("home/originals/*/*"))


def test_the_member_that_finished_goes_on_from_its_results(run, tmp_path):
    run(2)
    assert (tmp_path / "work/state1").read_text() == "+"
    (tmp_path / "work/out2").rmdir()
    assert run(2) == ("++++", "0101")


def test_a_stopped_members_file_that_has_changed_since_stops_no_other(run, tmp_path):
    run(2)
    (tmp_path / "work/state1").write_text("+ and more")
    assert run(3) == ("++", "01")
    assert (tmp_path / "work/state1").read_text() == "+ and more"


@pytest.mark.parametrize(("report", "later"), [("pass", [2, 3]), ('open("state").read()', [3])])
def test_a_later_stage_goes_on_from_a_stopped_one(report, later, cluster, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: STAGES.format(report=report), "state": ""})
    for years, stdin in (3, "stop"), (0, ""), *((years, "") for years in later):
        env = {"YEARS": str(years), "TESSEL_HOME": f"{tmp_path}/home"}
        outcome = cluster.runner.run(work, env=env, stdin=stdin)
        assert outcome.status == bool(stdin), str(outcome)
    assert (work / "state").read_text() == "+" * (3 + sum(later))
    assert (work / "rows").read_text() == "012" + "".join("012"[:years] for years in later)
