"""Installed libraries that the script changes, or whose objects a pickle does not hold whole."""

import importlib.util
import os
import re
import shutil
import signal
import subprocess
import sysconfig
from pathlib import Path

import pytest

from tests.support.cases import Case, as_advised, check_case, check_goes, lines_named, read_table
from tests.support.clusters import running_cluster
from tests.support.scripts import (
    EMBEDDED,
    ORACLE,
    PYTHON,
    SCRIPT,
    assert_same,
    run_with_oracle,
    write_files,
)

HERE = Path(__file__).with_name("installed")


def cases(*tables):
    found = [case for table in tables for case in read_table(HERE / f"{table}.txt")]
    return pytest.mark.parametrize("case", found, ids=lambda case: case.name)


@pytest.fixture(scope="session")
def site(tmp_path_factory):
    """A folder in which some made-up libraries are installed."""
    folder = tmp_path_factory.mktemp("shared-installed") / "site-packages"
    folder.mkdir()
    for source in HERE.glob("*.py"):
        shutil.copy(source, folder)
    headers = f"-I{sysconfig.get_path('include')}"
    for source in HERE.glob("*.c"):
        module = folder / f"{source.stem}{sysconfig.get_config_var('EXT_SUFFIX')}"
        subprocess.run(["cc", "-shared", "-fPIC", headers, source, "-o", module], check=True)
    return folder


@cases("steps", "settings", "objects", "routines")
def test_made_up_library(case, site, cluster, tmp_path):
    script = f"import sys; sys.path.append({str(site)!r})\n{case.files[SCRIPT]}"
    case = Case(case.name, case.files | {SCRIPT: script})
    runner = PYTHON if case.marked("by python") else cluster.runner

    expected, actual = run_with_oracle(runner, tmp_path, case.files)

    assert expected.status == 0, str(expected)
    if case.is_refused and case.name.startswith("settings/"):
        assert re.search("leaves the setting|has left in|tasks seed", actual.stderr), str(actual)
    if allowed := case.marked("stops here"):
        assert actual.status != 0 and allowed & lines_named(actual.stderr), str(actual)
        assert expected.stdout.startswith(actual.stdout), str(actual)
        return
    assert_same(expected, actual)
    check_goes(case, actual)
    if sent := re.search(r"# sent: (\d+)", script):
        assert actual.report["submitted"] == int(sent[1]), str(actual)


@cases("real")
def test_real_library(case, tmp_path, request):
    library = case.name.removeprefix("real/").partition("-")[0]
    if importlib.util.find_spec(library) is None:
        pytest.skip(f"{library} is not installed")
    check_case(case, "cluster", tmp_path, request)


def test_resume_keeps_only_the_results_of_the_same_setting(site, tmp_path):
    script = f"""
        import sys; sys.path.append({str(site)!r})
        import dial, tessel
        from pathlib import Path
        show = tessel.task(lambda member: dial.show())
        dial.level(1)
        first = tessel.sync([show(member) for member in range(3)])
        dial.gain(int(Path("../gain").read_text()))
        print(first[0], tessel.sync(show(9)))
        raise RuntimeError
    """
    write_files(tmp_path, {f"work/{SCRIPT}": script, "gain": "2"})
    EMBEDDED.run(tmp_path / "work")
    write_files(tmp_path, {"gain": "3"})

    outcome = EMBEDDED.run(tmp_path / "work")

    assert outcome.stdout == "(1, 0, 0) (1, 0, 3)\n", str(outcome)
    assert outcome.report["skipped"] == 3


def test_resume_minds_a_first_callers_choice_but_not_a_warmer_cache(site, tmp_path):
    script = f"""
        import sys; sys.path.append({str(site)!r})
        import mesh, tessel
        from pathlib import Path
        total, step = tessel.task(lambda n: n and sum(mesh.grid())), Path("../step").read_text()
        first = tessel.sync([mesh.area(int(step) + cell) and total(0) for cell in range(3)])
        print(len(mesh.grid(float(step))), tessel.sync(total(1)))
        raise RuntimeError
    """
    write_files(tmp_path, {f"work/{SCRIPT}": script, "step": "2"})
    EMBEDDED.run(tmp_path / "work")
    write_files(tmp_path, {"step": "3"})

    outcome = EMBEDDED.run(tmp_path / "work")

    assert (outcome.stdout, outcome.report["skipped"]) == ("4 18.0\n", 3), str(outcome)


@pytest.mark.parametrize("cells", [(2, 0), (0, 2), (0, 0)], ids=str)
def test_resume_keeps_a_call_that_only_looks_up_a_key(cells, site, tmp_path):
    for count in cells:
        script = f"""
            import sys; sys.path.append({str(site)!r})
            import mesh, tessel
            areas = [*map(mesh.area, range({count}))]
            print(tessel.sync(tessel.task(lambda: mesh.area(1))()))
            raise RuntimeError
        """
        write_files(tmp_path, {SCRIPT: script})
        outcome = EMBEDDED.run(tmp_path)
        assert outcome.stdout == "1.5\n", str(outcome)
    assert outcome.report["skipped"] == 1


def test_resume_minds_a_change_inside_an_entry(site, tmp_path):
    for factor in 2.0, 3.0:
        script = f"""
            import sys; sys.path.append({str(site)!r})
            import tuning, tessel
            look = tessel.task(lambda: tuning.scale("drag"))
            print([tuning.scale("drag"), look(), tuning.tune("drag", {factor}), look()])
            raise RuntimeError
        """
        write_files(tmp_path, {SCRIPT: script})
        outcome = EMBEDDED.run(tmp_path)

    assert (outcome.stdout, outcome.report["skipped"]) == ("[1.0, 1.0, 1.0, 3.0]\n", 1), str(
        outcome
    )


@pytest.mark.parametrize("victim", ["node", "script"])
def test_growing_cache_outlasts_a_loss(victim, site, tmp_path):
    held, go = tmp_path / "held", tmp_path / "go"
    script = f"""
        import os, sys, time; sys.path.append({str(site)!r})
        import tuning, tessel
        held, go = tessel.untracked({str(held)!r}), tessel.untracked({str(go)!r})
        @tessel.task
        def total(year):
            while year > 9 and not os.path.exists(go):
                open(held, "w").close()
                time.sleep(0.05)
            return tuning.Archive().total()
        archive = tuning.Archive()
        print([len(archive.field(year, 2**17)) and total(year) for year in range(24)])
    """
    write_files(folder := tmp_path / "work", {SCRIPT: script})
    with running_cluster(tmp_path / "cluster", nodes=3) as cluster:
        with cluster.runner.start(folder) as running:
            running.wait_for(held.exists, "a call that has pieces")
            if victim == "script":
                running.kill()
            else:
                os.kill(cluster.status()["nodes"][0]["pid"], signal.SIGKILL)
            go.touch()
            outcome = cluster.runner.run(folder) if victim == "script" else running.finish()
        expected = [year * (year + 1) / 4 for year in range(24)]
        assert (outcome.status, outcome.stdout) == (0, f"{expected}\n"), str(outcome)


@pytest.mark.usefixtures("one_go")
def test_same_command_waits_for_a_task_that_changed_a_setting(site, tmp_path):
    script = f"""
        import sys; sys.path.append({str(site)!r})
        import ocean, tessel
        fit = tessel.task(lambda run, value: (ocean.density(), run.fit(value)))
        print([fit(ocean.Run(), value) for value in (0, 1, 0, 2)], ocean.density())
    """
    write_files(tmp_path, {SCRIPT: script})

    stopped = EMBEDDED.run(tmp_path)
    outcome = EMBEDDED.run(tmp_path, env=as_advised(stopped))

    assert stopped.stdout == "" and "the same command again" in stopped.stderr, str(stopped)
    assert outcome.stdout == "[(0, 0), (0, 2), (1, 0), (1, 4)] 2\n", str(outcome)


@pytest.mark.parametrize(
    ("library", "body", "ending"),
    [
        ("glacier", "glacier.simulate('method', member)", "draw()"),
        ("glacier", "glacier.simulate('anew', member)", "draw()"),
        ("glacier", "glacier.simulate('state', member)", "tessel.task(lambda: draw())()"),
        ("glacier", "glacier.simulate('compiled', member)", "tessel.task(lambda: draw())()"),
        (
            "polars",
            "member and polars.set_random_seed(1), polars.Series(range(999)).sample(2)",
            "draw()",
        ),
        ("torch", "bool(member and torch.manual_seed(member)), torch.rand(2).tolist()", "draw()"),
    ],
)
def test_draw_goes_on_from_a_seeding_that_was_not_foreseen(library, body, ending, site, tmp_path):
    if library == "torch" and importlib.util.find_spec(library) is None:
        pytest.skip("torch is not installed")
    script = f"""
        import sys; sys.path.append({str(site)!r})
        import tessel
        def draw(member=None):
            import {library}
            return str(({body}))
        first = tessel.task(draw)(1)
        print({ending}, first)
    """
    expected, actual = run_with_oracle(EMBEDDED, tmp_path, {SCRIPT: script})

    assert "starts again" in actual.stderr and (SCRIPT, 6) in lines_named(actual.stderr), str(
        actual
    )
    assert_same(expected, actual)


@pytest.mark.parametrize("method", ["fill", "compute", "slide", "choose", "append", "register"])
@pytest.mark.usefixtures("one_go")
def test_tasks_first_change_on_the_side_stops_the_job_and_is_then_right(method, site, tmp_path):
    script = f"""
        import sys; sys.path.append({str(site)!r})
        import icesheet, tessel
        change = tessel.task(lambda run: run.{method}(4))
        print(int(change(icesheet.Run())), icesheet.show(), tessel.task(lambda: icesheet.show())())
    """
    write_files(tmp_path, {SCRIPT: script})

    stopped = EMBEDDED.run(tmp_path)
    outcome = EMBEDDED.run(tmp_path, env=as_advised(stopped))

    assert stopped.stdout == "" and "the same command again" in stopped.stderr, str(stopped)
    assert_same(ORACLE.run(tmp_path), outcome)


@pytest.mark.parametrize("reader", ["total_area()", "Survey().total", "add_up(0)"])
def test_resume_repeats_a_reader_of_a_cache_that_is_warmer(reader, site, tmp_path):
    for cells in 2, 3:
        script = f"""
            import sys; sys.path.append({str(site)!r})
            import mesh, tessel
            own = sum(map(mesh.area, range({cells})))
            print(tessel.sync(tessel.task(lambda: mesh.{reader})()) == own)
            raise RuntimeError
        """
        write_files(tmp_path, {SCRIPT: script})
        assert (outcome := EMBEDDED.run(tmp_path)).stdout == "True\n", str(outcome)
