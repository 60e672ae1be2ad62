"""`tessel run --keep-going`: line by line on the face of it, with the other members stored."""

import os
import re
import shlex
import signal
import subprocess
import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.clusters import running_cluster
from tests.support.commands import tessel
from tests.support.scripts import (
    EMBEDDED,
    ORACLE,
    SCRIPT,
    assert_same,
    read_files,
    run_with_oracle,
    write_files,
)

FLAG = ["--keep-going"]
PRELUDE = """
BAD = json.loads(Path("bad.json").read_text())
MEMBERS = range(6)
def check(m, is_bad):
    if is_bad:
        raise ValueError(f"member {m} blew up")
@task
def score(m, is_bad):
    print("scoring", m)
    check(m, is_bad)
    return m * 1.5
@task
def write(m, is_bad, out: WriteFile):
    Path(out).write_text(f"begun {m}")
    check(m, is_bad)
    Path(out).write_text(f"member {m}")
@task
def double(x): return 2 * x
@task
def step(state: ReadWrite, is_bad):
    state += 1
    check(state, is_bad)
@task
def model(folder: ReadWriteDir, is_bad):
    with open(f"{folder}/log", "a") as log:
        log.write("ran\\n")
    check(folder, is_bad)
"""
#: Members 1 and 4 are bad. With each: how many calls fail, and how many run after the fix.
LOOPS = {
    "no-wait": (2, 2, "for m in MEMBERS: write(m, m in BAD, f'm{m}')"),
    "printed": (2, 2, "for m in MEMBERS: print(m, float(score(m, m in BAD)))"),
    "second-call": (
        2,
        4,
        """
        best = total = 0
        for m in MEMBERS:
            value = float(score(m, m in BAD))
            best, total = max(best, value), total + value
            np.save(f"m{m}", sync(double(value)))
        print(best, total)
        """,
    ),
    "comprehension": (
        2,
        3,
        """
        values = np.array([float(score(m, m in BAD)) for m in MEMBERS])
        print(double(values))
        """,
    ),
    "function": (
        2,
        2,
        """
        def member(m): return float(score(m, m in BAD))
        def main():
            return {m: member(m) for m in MEMBERS}
        print(main())
        """,
    ),
    "collecting": (
        2,
        4,
        """
        scores = [score(m, m in BAD) for m in MEMBERS]
        for m in MEMBERS:
            scores[m] = float(scores[m])
            print(sync(double(scores[m])))
        """,
    ),
    "table": (
        2,
        2,
        """
        with open("table.csv", "w") as table:
            for m in MEMBERS:
                table.write(f"{m},")
                table.write(f"{float(score(m, m in BAD))}\\n")
        """,
    ),
    "never-closed": (
        2,
        2,
        """
        table = open("table.csv", "w")
        for m in MEMBERS:
            table.write(f"{m}\\n")
            print(float(score(m, m in BAD)))
        """,
    ),
    "one-path": (
        2,
        2,
        """
        Path("old").write_text("old")
        for m in MEMBERS:
            write(m, m in BAD, "out")
            with open("rows", "a") as rows:
                rows.write(Path("out").read_text())
            os.replace("out", "old")
        """,
    ),
    "one-folder": (
        2,
        2,
        """
        for m in MEMBERS:
            shutil.rmtree("run", ignore_errors=True)
            os.mkdir("run")
            Path("run/namelist").write_text(str(m))
            model("run", m in BAD)
            print(m, Path("run/log").read_text())
        """,
    ),
    "handler": (
        2,
        2,
        """
        for m in MEMBERS:
            try:
                print(score(m, m in BAD))
            except ValueError:
                print("giving up at", m)
                Path("last").write_text(str(m))
                raise
            finally:
                Path(f"tidied{m}").touch()
            Path("last").write_text("none")
        """,
    ),
    "log": (
        2,
        2,
        """
        logging.basicConfig(filename="log", level="INFO", format="%(message)s")
        for m in MEMBERS:
            logging.info("begins %d", m)
            logging.info("ends %s", float(score(m, m in BAD)))
        """,
    ),
    "cases": (
        2,
        2,
        """
        for case in range(2):
            for m in range(3 * case, 3 * case + 3):
                print(float(score(m, m in BAD)))
            print("case", case)
        """,
    ),
    # In these the inner loop is a chain, so its failure ends that member.
    "chain-of-values": (
        2,
        4,
        """
        for m in MEMBERS:
            x = 10 * m
            for year in range(3):
                x = float(score(x + 1, m in BAD and year == 1))
            print(x)
        """,
    ),
    "chain-in-place": (
        2,
        4,
        """
        for m in MEMBERS:
            state = np.full(2, 10.0 * m)
            for year in range(3):
                step(state, m in BAD and year == 1)
                print(sync(state))
        """,
    ),
    "chain-in-a-folder": (
        2,
        4,
        """
        for m in MEMBERS:
            os.mkdir(f"run{m}")
            for year in range(3):
                Path(f"run{m}/namelist").write_text(f"{m} {year}")
                model(f"run{m}", m in BAD and year == 1)
                print(Path(f"run{m}/log").read_text())
        """,
    ),
}
#: Loops that cannot go on, with the reason that is given.
STOPPING = {
    "later turns need `x`": """
        x = 0
        for m in MEMBERS:
            x = float(score(x, m in BAD))
        """,
    "a turn's result may end that loop": """
        for m in MEMBERS:
            if score(m, m in BAD) > 100:
                break
        """,
    "the `finally` at": """
        done = []
        try:
            for m in MEMBERS:
                done.append(float(score(m, m in BAD)))
        finally:
            Path("done").write_text(str(done))
        """,
    "must see no later turn": """
        def members(done):
            try:
                yield from MEMBERS
            finally:
                Path("done").write_text(str(done))
        for m in members(done := []):
            done.append(float(score(m, m in BAD)))
        """,
    "the `excepthook` in": """
        done = []
        sys.excepthook = lambda *_: print(done)
        for m in MEMBERS:
            done.append(float(score(m, m in BAD)))
        """,
    "a program or thread": """
        child = subprocess.Popen("cat", stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
        for m in MEMBERS:
            print(float(score(m, m in BAD)))
        """,
    "may catch the error": """
        try:
            for m in MEMBERS:
                print(score(m, m in BAD))
        except ValueError:
            print("stopped at", m)
            raise
        """,
    "is open, and could not go back": """
        archive = zipfile.ZipFile("all.zip", "w")
        for m in MEMBERS:
            archive.writestr(zipfile.ZipInfo(str(m)), str(float(score(m, m in BAD))))
        """,
}


def study(loop, bad=(1, 4)):
    imports = "import json, logging, shutil, subprocess, sys, zipfile\n"
    source = imports + with_imports(PRELUDE + textwrap.dedent(loop))
    return {SCRIPT: source, "bad.json": str(list(bad))}


def listed(outcome):
    return re.findall(r"(?m)^  script\.py:\d+: (.*): ValueError", outcome.stderr)


def run_mended(runner, tmp_path, files, changes, **how):
    """Run the same command after a fix, and compare with a first run of what is mended."""
    write_files(tmp_path / "mended", files | changes)
    write_files(tmp_path / "work", changes)
    outcome = runner.run(tmp_path / "work", options=FLAG, **how)
    assert_same(ORACLE.run(tmp_path / "mended"), outcome)
    assert outcome.status == 0
    return outcome


def get_others(outcome, folder):
    command = re.search(r"(?m)^  (cp .*)", outcome.stderr)[1]
    subprocess.run(shlex.split(command), cwd=folder, check=True)
    return {name: content for name, (_, content) in read_files(folder / "others").items()}


@pytest.mark.parametrize("name", LOOPS)
def test_the_other_members_are_done_and_a_fix_runs_only_the_rest(name, cluster, tmp_path):
    failed, again, loop = LOOPS[name]
    files = study(loop)
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, options=FLAG)
    assert_same(expected, actual)
    assert (actual.status, len(listed(actual))) == (1, failed), actual
    mended = run_mended(cluster.runner, tmp_path, files, {"bad.json": "[]"})
    assert mended.report["executed"] == again, mended


@pytest.mark.parametrize("reason", STOPPING)
def test_a_loop_that_cannot_go_on_says_why(reason, cluster, tmp_path):
    files = study(STOPPING[reason])
    expected, actual = run_with_oracle(cluster.runner, tmp_path, files, options=FLAG)
    assert_same(expected, actual)
    assert listed(actual) == [f"score(m={int('`x`' not in reason) or 0.0}, is_bad=True)"], actual
    assert re.search(rf"Not run: the later turns .*{re.escape(reason)}", actual.stderr), actual


def test_one_command_gets_the_others_outputs_with_no_scout_and_no_cluster_up(tmp_path):
    files = study("""
        @task
        def large(m, out: WriteDir):
            os.mkdir(out)
            Path(out, "field").write_bytes(bytes([m]) * 2**22)
        for m in MEMBERS:
            write(m, False, f"by_task{m}")
            value = float(score(m, m in BAD))
            large(m, f"folder{m}")
            Path(f"by_script{m}").write_text(str(value))
            print(value)
        """)
    how = {"options": FLAG, "env": {"TESSEL_AHEAD": "0"}}
    expected, actual = run_with_oracle(EMBEDDED, tmp_path, files, **how)
    assert_same(expected, actual)
    assert listed(actual) == ["score(m=1, is_bad=True)", "score(m=4, is_bad=True)"]
    assert "member 4 blew up" in tessel("failed", tmp_path / "work" / SCRIPT)
    wanted = {f"by_task{m}": b"member %d" % m for m in range(2, 6)}
    for m in 2, 3, 5:
        wanted |= {f"by_script{m}": b"%.1f" % (1.5 * m), f"folder{m}": None}
        wanted[f"folder{m}/field"] = bytes([m]) * 2**22
    wanted["stdout.txt"] = b"scoring 2\n3.0\nscoring 3\n4.5\nscoring 4\nscoring 5\n7.5\n"
    assert get_others(actual, tmp_path) == wanted


def test_a_fix_of_an_input_or_of_the_code_runs_what_it_touches(cluster, tmp_path):
    loop = """
        @task
        def run(path: ReadFile): return 1 / int(Path(path).read_text())
        @task
        def finish(x): return 1 / (x - 0.25)
        for m in MEMBERS:
            print(float(finish(float(run(f"in{m}")))))
        """
    files = study(loop) | {f"in{m}": str(m) for m in range(6)}
    expected, first = run_with_oracle(cluster.runner, tmp_path, files, options=FLAG)
    assert_same(expected, first)
    assert "2 calls failed" in first.stderr
    write_files(tmp_path / "work", {"in0": "9"})
    second = cluster.runner.run(tmp_path / "work", options=FLAG)
    assert "1 call failed" in second.stderr
    assert second.report["executed"] == 3
    changes = {"in0": "9", SCRIPT: files[SCRIPT].replace("0.25", "0.3")}
    assert run_mended(cluster.runner, tmp_path, files, changes).report["executed"] == 6


GATED = """
@task
def member(m, is_bad):
    if m == 600:
        Path(tessel.untracked("../there")).touch()
        while hasattr(tessel, "__path__") and not os.path.exists(tessel.untracked("../gate")):
            time.sleep(0.02)
    check(m, is_bad)
    return m / 7
with open("table.csv", "w") as table:
    for m in range(1000):
        print(m, float(member(m, m in BAD)), file=table)
"""


def test_a_thousand_members_outlast_a_kill_and_a_nodes_death(tmp_path):
    bad = 3, 250, 251, 700, 999
    files, work = study(GATED, bad), tmp_path / "work"
    write_files(tmp_path / "expected", files)
    expected = ORACLE.run(tmp_path / "expected")
    write_files(work, files)
    with running_cluster(tmp_path / "cluster", nodes=3) as cluster:
        with cluster.runner.start(work, options=FLAG) as running:
            running.wait_for((tmp_path / "there").exists, "a late member")
            running.kill()
        (tmp_path / "there").unlink()
        with cluster.runner.start(work, options=FLAG) as running:
            running.wait_for((tmp_path / "there").exists, "that member again")
            os.kill(cluster.status()["nodes"][0]["pid"], signal.SIGKILL)
            (tmp_path / "gate").touch()
            actual = running.finish()
        assert_same(expected, actual)
        assert listed(actual) == [f"member(m={m}, is_bad=True)" for m in bad]
        assert actual.report["skipped"] >= 597
        rows = get_others(actual, tmp_path)["table.csv"].decode().splitlines()
        assert rows == [f"{m} {m / 7}" for m in range(1000) if m not in bad]
        mended = run_mended(cluster.runner, tmp_path, files, {"bad.json": "[]"})
        assert mended.report["executed"] == len(bad)


def test_it_cannot_go_with_a_run_that_stores_nothing(tmp_path):
    write_files(tmp_path, {SCRIPT: "print(1)"})
    outcome = EMBEDDED.run(tmp_path, options=[*FLAG, "--sequential"])
    assert (outcome.status, outcome.stdout) == (1, "")
    assert "cannot go with --keep-going" in outcome.stderr
