"""Large accumulators on a cluster: their parts, the bytes that they move, and faults."""

import json
import re
import signal
from collections import Counter

import numpy as np
import psutil
import pytest

from tessel.cli.survey import all_jobs
from tessel.values import recorder, slabs
from tessel.values.sheaves import StoredSheaf
from tests.promises.testbed import send
from tests.support.clusters import running_cluster
from tests.support.commands import tessel
from tests.support.releases import CURRENT, TAKE, UNNUMBERED, Installation, build_release
from tests.support.scripts import EMBEDDED, ORACLE, SCRIPT, write_files

FIELD_BYTES = 1_200_000
SUMS = """
    import hashlib, os, sys, time
    import numpy as np
    import tessel
    from tessel import Accumulate, ReadWrite, task

    GATES = tessel.untracked(os.path.abspath("gates"))

    def field(member, year):
        os.write(2, f"<ran {member}>\\n".encode())
        while os.path.exists(f"{GATES}/{member}-{year}"):
            time.sleep(0.02)
        return np.sin(np.arange(150_000.0) * member + year) * 10.0 ** (year - member % 7)

    @task
    def add(total: Accumulate[np.ndarray], member, year):
        total += field(member, year)

    @task
    def add_to_year(total: Accumulate[np.ndarray], member, year):
        total[year] += field(member, year)

    by_year, members = sys.argv[1] == "rows", int(open("members").read())
    total = np.zeros((4, 150_000) if by_year else 150_000)
    for member in range(members):
        for year in range(4):
            (add_to_year if by_year else add)(total, member, year)  # here
    print(hashlib.md5(tessel.sync(total)).hexdigest(), flush=True)
    if os.path.exists("stop"):
        os._exit(9)
"""
both_ways = pytest.mark.parametrize("way", ["each", "rows"])


def prepare(folder, way, members):
    """Return what the script should print."""
    write_files(folder, {SCRIPT: SUMS, "members": str(members), "gates/none": ""})
    return ORACLE.run(folder, args=[way]).stdout


def members_run(stderr):
    return Counter(map(int, re.findall(r"<ran (\d+)>", stderr)))


def stored_bytes(cluster):
    return sum(node["stored_bytes"] for node in cluster.status()["nodes"])


def done(cluster):
    return sum(job.done for job in all_jobs(cluster.folder))


@pytest.fixture
def four(tmp_path):
    with running_cluster(tmp_path / "cluster", nodes=4, slots=1) as cluster:
        yield cluster


@both_ways
def test_each_field_moves_once(way, four, tmp_path):
    expected, trace = prepare(tmp_path / "work", way, 64), tmp_path / "trace.json"
    run = four.runner.run(tmp_path / "work", args=[way], options=["--trace", trace])
    assert run.stdout == expected, str(run)
    assert f"tessel.replay_{way}" in json.dumps(json.loads(trace.read_text()))
    sent = sum(node["sent_bytes"] for node in four.status()["nodes"])
    assert sent < 1.45 * 256 * FIELD_BYTES  # Fetching them too would make it 1.5 at least.


def test_rows_do_not_wait_for_an_earlier_call_on_another_row(four, tmp_path):
    expected = prepare(folder := tmp_path / "work", "rows", 64)
    (folder / "gates/0-3").touch()
    with four.runner.start(folder, args=["rows"]) as running:
        running.wait_for(lambda: members_run(running.stderr).total() == 256, "all calls")
        # Only the last row's fields have to stay. There are 64, with two copies each.
        running.wait_for(lambda: done(four) >= 255, "them to be done")
        running.wait_for(lambda: stored_bytes(four) < 250 * FIELD_BYTES, "other rows to be freed")
        (folder / "gates/0-3").unlink()
        assert running.finish().stdout == expected


def test_why_suggests_rows_while_a_sum_holds_much(four, tmp_path):
    prepare(folder := tmp_path / "work", "each", 64)
    (folder / "gates/0-3").touch()
    with four.runner.start(folder, args=["each"]) as running:
        running.wait_for(lambda: done(four), "a first call")

        def suggests_rows():
            text = " ".join(tessel("why", "--cluster", four.folder).split())
            return "total[year] += x" in text and "# here" in text

        running.wait_for(suggests_rows, "the advice")


@both_ways
def test_a_sum_outlives_a_node_and_its_script(way, four, tmp_path):
    expected = prepare(folder := tmp_path / "work", way, 40)
    for year in range(2):
        (folder / f"gates/{15 + year}-{year}").touch()
    with four.runner.start(folder, args=[way]) as running:
        running.wait_for(lambda: done(four) >= 158, "all but two calls")
        node = psutil.Process(four.status()["nodes"][1]["pid"])
        send([node, *node.children(recursive=True)], signal.SIGKILL)
        (folder / "gates/15-0").unlink()
        running.wait_for(lambda: done(four) >= 159, "all but one")
        running.kill()
    (folder / "gates/16-1").unlink()
    run = four.runner.run(folder, args=[way])
    assert run.stdout == expected, str(run)
    assert members_run(run.stderr).keys() <= {16}


@both_ways
def test_two_more_members_are_all_that_reuse_runs(way, cluster, tmp_path):
    for members, new in (18, range(18)), (20, [18, 19]):
        expected = prepare(tmp_path, way, members)
        run = cluster.runner.run(tmp_path, args=[way], options=["--reuse"])
        assert run.stdout == expected, str(run)
        assert members_run(run.stderr) == dict.fromkeys(new, 4)


def test_a_sum_that_the_last_release_left_unfinished_is_skipped(tmp_path):
    expected = prepare(folder := tmp_path / "work", "each", 12)
    write_files(folder, {SCRIPT: SUMS.replace("tessel.untracked", "")})
    installation = Installation(tmp_path / "environment")
    (tmp_path / "release").mkdir()
    (folder / "stop").touch()
    for source, count in (build_release("0.3.2", tmp_path / "release"), 48), (CURRENT, 0):
        installation.install(source)
        run = installation.runner.run(folder, args=["each"], env=TAKE | {"TESSEL_SLOTS": "2"})
        assert (run.stdout, members_run(run.stderr).total()) == (expected, count), str(run)


def test_a_sum_that_an_earlier_release_cut_into_slabs_keeps_its_done_calls(tmp_path):
    expected = prepare(folder := tmp_path / "work", "each", 40)
    installation = Installation(tmp_path / "environment")
    (tmp_path / "release").mkdir()
    installation.install(build_release(UNNUMBERED, tmp_path / "release"))
    (folder / "stop").touch()
    (folder / "members").write_text("20")
    assert installation.runner.run(folder, args=["each"], env={"TESSEL_SLOTS": "2"}).status == 9
    installation.install(CURRENT)
    run = installation.runner.run(folder, args=["each"], env={"TESSEL_SLOTS": "2"})
    assert (run.status, members_run(run.stderr).total()) == (9, 0), str(run)
    (folder / "stop").unlink()
    (folder / "members").write_text("40")
    run = installation.runner.run(folder, args=["each"], env={"TESSEL_SLOTS": "2"})
    assert run.stdout == expected, str(run)


@pytest.mark.parametrize("update", ["total += x", "total[row] += x"])
def test_a_failed_update_of_a_part_is_the_scripts_own_error(update, tmp_path):
    script = f"""
        import numpy as np
        from tessel import *
        @task
        def add(total: Accumulate[np.ndarray], row, length):
            x = np.ones(length)
            {update}
        total = np.zeros((2, 50_000))
        for number in range(100):
            if number == 50:
                add(total, 0, 49_999)
            add(total, number % 2, 50_000)
        print(sync(total).sum())
    """
    write_files(tmp_path, {SCRIPT: script})
    expected, run = ORACLE.run(tmp_path), EMBEDDED.run(tmp_path)
    assert run.status == 1 and not run.stdout
    assert expected.stderr.splitlines()[-1] in run.stderr and "add(total, 0, 49_999)" in run.stderr


@pytest.mark.parametrize("update", ["total += x", "total[row] += x"])
@pytest.mark.parametrize("ending", ["sync(total)", "barrier()", ""])
def test_failures_of_parts_count_as_one_that_of_the_earliest_call(update, ending, tmp_path):
    script = f"""
        import numpy as np
        from tessel import *
        def checked():
            return np.errstate(all="raise")
        @task
        def add(total: Accumulate[np.ndarray], row, terms):
            for x in (np.full(50_000, term) for term in terms):
                with checked():
                    {update}
        @task
        def note():
            return open("undeclared", "w").write("text")
        total = np.zeros((2, 50_000))
        for number in range(100):
            if number == 50:
                add(total, 1, [1e308] * 2)  # Alone in its row, so it is the last to be replayed.
            add(total, 0, [np.inf, -np.inf] if number == 60 else [1.0])
        try:
            {ending or "pass"}
        except FloatingPointError as error:
            print("caught", error)
            print(sync(note()))
    """
    write_files(tmp_path, {SCRIPT: script})
    run = EMBEDDED.run(tmp_path)
    told = run.stdout if ending else run.stderr
    assert run.status == (0 if ending else 1), str(run)
    assert "overflow" in told and "invalid" not in told, str(run)


def test_an_accumulator_that_was_put_takes_large_logs(cluster, tmp_path):
    script = """
        import numpy as np
        from tessel import *
        @task
        def add(total: Accumulate[dict], n):
            total["sum"] += np.full(20_000, n)
            total["all"].append(np.full(20_000, n))
        for _ in range(3):
            total = put({"sum": np.zeros(20_000), "all": []})
            for n in range(40):
                add(total, n)
            total = sync(total)
            print(total["sum"][7], sum(total["all"])[7])
    """
    write_files(tmp_path, {SCRIPT: script})
    run = cluster.runner.run(tmp_path)
    assert run.stdout == "780.0 780\n" * 3, str(run)


def test_a_slab_notices_damage_to_just_what_it_reads():
    handle = recorder.start()
    handle += np.arange(8.0 * slabs.GRAIN)
    data = bytearray(b"".join(recorder.finish(handle).pieces()))
    damage, shape = LookupError(), (8 * slabs.GRAIN,)

    def load():
        return StoredSheaf(data[:40], lambda at, size: bytes(data[at : at + size]), damage)

    data[-9] ^= 1
    part = np.zeros(4 * slabs.GRAIN)
    slabs.replay_slab(part, shape, 0, load())
    assert part[-1] == len(part) - 1
    with pytest.raises(LookupError):
        slabs.replay_slab(part, shape, len(part), load())
    with pytest.raises(LookupError):
        recorder.replay(np.zeros(shape), load())
    data[30] ^= 1
    with pytest.raises(LookupError):
        load()
