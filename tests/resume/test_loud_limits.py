"""What cannot be put right is at least said."""

import os
import shutil
import signal

import pytest

from tessel.node.stillness import NOTICE_SECONDS, Stillness
from tests.resume.jobs import Job
from tests.support.clusters import running_cluster
from tests.support.scripts import EMBEDDED, SCRIPT, write_files

KILLED_ONCE = """
    import os, socket, time, tessel

    server = socket.create_server(("127.0.0.1", 0))
    address, rows = server.getsockname(), tessel.untracked(os.path.abspath("rows"))

    @tessel.task
    def insert():
        EFFECT
        if not os.path.exists(rows + "/go"):
            os.write(2, b"<%d>" % os.getpid())
            time.sleep(600)

    insert()
"""


@pytest.mark.parametrize(
    "effect", ["open(rows + '/table', 'a').close()", "socket.create_connection(address)", "pass"]
)
def test_an_outside_effect_that_may_be_repeated_is_named(effect, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: KILLED_ONCE.replace("EFFECT", effect), "rows/table": ""})
    with cluster.runner.start(tmp_path) as running:
        running.wait_for(lambda: ">" in running.stderr, "the first attempt")
        (tmp_path / "rows/go").touch()
        os.kill(int(running.stderr.partition("<")[2].partition(">")[0]), signal.SIGKILL)
        outcome = running.finish()
    is_named = f"{SCRIPT}:13) was run again" in outcome.stderr and "twice" in outcome.stderr
    assert (outcome.status, is_named) == (0, effect != "pass"), str(outcome)


def test_records_from_a_backup_stop_a_run_though_no_node_remembers(tmp_path):
    source = """
        from control import FOLDER, pause, ran
        import os, tessel
        step = tessel.task(lambda year: ran("step"))
        for year in range(1 + os.path.exists(FOLDER + "/more")):
            tessel.sync(step(year))
        tessel.barrier()
        pause()
    """
    with running_cluster(tmp_path / "cluster", 2, 1) as cluster:
        job, data = Job(tmp_path, cluster.runner, {SCRIPT: source}), cluster.folder / "data"
        job.stop_part_way()
        cluster.down()
        shutil.copytree(data, tmp_path / "backup", symlinks=True)
        cluster.up()
        (job.control / "more").touch()
        job.stop_part_way()
        cluster.down()
        shutil.rmtree(data)
        (tmp_path / "backup").rename(data)
        cluster.up()
        (stopped, first), (resumed, second) = job.run(), job.run()
    assert stopped.status and "lost some" in stopped.stderr and not first, str(stopped)
    assert (resumed.status, second) == (0, {"step": 1}), str(resumed)


@pytest.mark.parametrize(("share", "notices"), [(0.0001, 1), (0.1, 0)])
def test_only_a_task_that_uses_no_cpu_is_still(share, notices, monkeypatch):
    monkeypatch.setattr("tessel.node.stillness._seconds_used", lambda pid: share * now)
    stillness, news = Stillness(), []
    for now in range(0, 3 * int(NOTICE_SECONDS), 2):
        news.append(stillness.is_news(1, 1, now))
    assert news.count(True) == notices and not any(news[: int(NOTICE_SECONDS) // 2])


def test_a_blocked_task_is_named(tmp_path):
    sooner = (
        "import tessel.node.stillness as s; s.NOTICE_SECONDS, s._LOOKS, s._IDLE_SHARE = 1, 1, 1"
    )
    source = "import tessel, time\n@tessel.task\ndef fetch():\n    time.sleep(600)\nfetch()"
    write_files(tmp_path, {SCRIPT: source, "site/sitecustomize.py": sooner})
    env = {"PYTHONPATH": str(tmp_path / "site"), "TESSEL_SLOTS": "2"}
    with EMBEDDED.start(tmp_path, env=env) as running:
        running.wait_for(lambda: "has used no CPU" in running.stderr, "the notice")
        assert "tessel: fetch" in running.stderr
        running.kill()


def test_a_call_that_ran_in_the_script_agrees_with_its_log_after_a_resume(cluster, tmp_path):
    source = """
        import logging, os, sys, tessel
        @tessel.task
        def member(number):
            logging.basicConfig(filename="log", filemode="w", format="%(message)s")
            logging.warning(drawn := os.urandom(8).hex())
            return drawn
        results = [member(number) for number in range(3)]
        os.system(f"echo {results[0]} >> seen")
        print(*tessel.sync(results), sep="\\n")
        tessel.barrier()
        assert not sys.stdin.read()
    """
    write_files(tmp_path, {SCRIPT: source})
    assert cluster.runner.run(tmp_path, stdin="stop").status
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == (tmp_path / "log").read_text(), str(outcome)
    assert (tmp_path / "seen").read_text().split() == outcome.stdout.split()[:1]
