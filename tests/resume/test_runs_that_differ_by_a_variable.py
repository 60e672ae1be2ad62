"""A stopped member's files outlast the others' runs, and no update is applied twice."""

import pytest

from tests.support.scripts import EMBEDDED, SCRIPT, write_files
from tests.support.stores import stores_of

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
        print(open("state").read())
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
    assert not stores_of(tmp_path / "work")


def test_the_member_that_finished_goes_on_from_its_results(run, tmp_path):
    run(2)
    (tmp_path / "work/out2").rmdir()
    assert run(2) == ("++++", "0101")
    assert [(tmp_path / "work" / name).read_text() for name in ("state1", "rows1")] == ["+", "0"]
    assert run(1) == ("++", "01")


def test_a_stopped_members_file_that_has_changed_since_stops_no_other(run, tmp_path):
    run(2)
    (tmp_path / "work/state1").write_text("+ and more")
    assert run(3) == ("++", "01")
    assert (tmp_path / "work/state1").read_text() == "+ and more"
    with pytest.raises(AssertionError, match="state1, and so has someone else"):
        run(1)
    assert run(1, "--keep=state1") == ("+ and more++", "01")


def test_a_stage_that_only_reads_a_stopped_ones_files_needs_keep(cluster, tmp_path):
    def run(years, *options, stdin=""):
        return cluster.runner.run(work, env={"YEARS": str(years)}, stdin=stdin, options=options)

    write_files(work := tmp_path / "work", {SCRIPT: STAGES, "state": ""})
    assert run(3, stdin="stop").status == 1
    refused = run(0)
    assert refused.status == 1 and "--keep" in refused.stderr, str(refused)
    assert run(0, "--keep").stdout == "+++\n"
    assert run(2).status == 0
    assert [(work / name).read_text() for name in ("state", "rows")] == ["+++++", "01201"]
