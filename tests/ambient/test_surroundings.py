"""What a run takes from the way that it, and its cluster, were started."""

import os
import subprocess
import sys
from collections import deque
from types import SimpleNamespace

import pytest

from tessel.script.printing import output
from tessel.values import reducers
from tessel.values.errors import CannotTravel
from tessel.values.setup import make_setup
from tests.reuse.days import Day
from tests.support.cases import with_imports
from tests.support.scripts import EMBEDDED, PYTHON, SCRIPT, Runner, write_files


def script(folder, source):
    write_files(folder, {SCRIPT: with_imports(source)})
    return folder


def test_tasks_get_a_nodes_variable_that_the_script_names(cluster, tmp_path):
    source = """
@task
def read():
    return os.environ.get("TEMP"), os.environ.get("SLURM_PROCID")
print(*sync(read()))
"""
    env = {"TEMP": "288", "SLURM_PROCID": "7"}
    outcome = cluster.runner.run(script(tmp_path, source), env=env)
    assert outcome.stdout == "288 7\n", str(outcome)


@pytest.mark.parametrize("nodes_own", ["checkout", "group/site-packages"])
def test_a_node_imports_the_scripts_copy_of_a_package(nodes_own, tmp_path, monkeypatch):
    files = {
        f"{nodes_own}/basin.py": "OWNER = 'node'",
        "site-packages/basin.py": "OWNER = 'script'",
    }
    write_files(tmp_path, files)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "checkout"))
    source = f"""if 1:
        import sys
        from tessel.protocol.work import Setup
        from tessel.worker.executor import prepare
        sys.path.append({str(tmp_path / "group/site-packages")!r})
        prepare(Setup({{}}, sys.stdin.buffer.read()))
        import basin
        print(basin.OWNER)
    """
    words = [sys.executable, "-c", source]
    assert subprocess.check_output(words, input=make_setup().payload) == b"script\n"


def test_a_seed_imported_before_tessel_is_seen(tmp_path):
    source = """from numpy.random import normal, seed
from tessel import task
@task
def draw():
    return normal()
seed(1)
print(draw())
"""
    outcome = PYTHON.run(script(tmp_path, source))
    assert (outcome.status, outcome.stdout) == (0, "1.6243453636632417\n"), str(outcome)


def test_a_script_runs_with_its_standard_streams_closed(tmp_path):
    source = "@task\ndef f():\n    return 42\nPath('result').write_text(str(sync(f())))\n"
    closing = Runner(("sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *EMBEDDED.words))
    assert closing.run(script(tmp_path, source)).status == 0
    assert (tmp_path / "result").read_text() == "42"


def test_reuse_runs_a_task_again_for_another_log_level_or_umask(cluster, tmp_path):
    source = """import logging
from control import ran
logging.basicConfig(stream=sys.stdout, level=sys.argv[1])
os.umask(int(sys.argv[2], 8))
@task
def run():
    ran("run")
    logging.info("started")
run()
"""
    day = Day(tmp_path, cluster.runner, {SCRIPT: with_imports(source)})
    runs = ("WARNING", "022"), ("INFO", "022"), ("INFO", "022"), ("INFO", "077")
    try:
        assert [day.run(*arguments)["run"] for arguments in runs] == [1, 1, 0, 1]
    finally:
        for job in day.jobs():
            day.command("discard", job["id"])


def test_a_tasks_quantity_is_refused_if_its_registry_redefines_a_unit(monkeypatch):
    monkeypatch.setattr("tessel.values.hooks.in_worker", True)
    units = pytest.importorskip("pint").UnitRegistry()
    reducers.reduce(2 * units.year)
    units.define("year = 360 * day")
    reducers.reduce(2 * units.meter)
    with pytest.raises(CannotTravel, match="its own definition"):
        reducers.reduce(2 * units.year)


def test_a_queue_that_drains_meanwhile_needs_no_wait(monkeypatch):
    monkeypatch.setattr(output, "_MAX_QUEUED", 2)
    queue = deque([(1, 0), (2, 0)])
    waits = []
    link = SimpleNamespace(next_ticket=3, wait=waits.append)
    # Asking for failures takes the lock, which the thread that shows the queue holds.
    output.Output._enqueue(SimpleNamespace(_queue=queue, _link=link, _held=queue.clear), 0)
    assert waits == []


def test_a_tasks_program_adds_to_dev_stdout(cluster, tmp_path):
    source = """
@task
def report():
    subprocess.run("echo a; echo b > /dev/stdout; echo c", shell=True, check=True)
report()
"""
    outcome = cluster.runner.run(script(tmp_path, source))
    assert outcome.stdout == "a\nb\nc\n", str(outcome)


def test_names_need_not_be_utf8(tmp_path):
    name = os.fsdecode(b"M\xfcller")
    script(tmp_path / name, "@task\ndef f():\n    time.sleep(1)\n    return 42\nprint(sync(f()))\n")
    outcome = PYTHON.run(tmp_path, f"{name}/{SCRIPT}", args=[name])
    assert (outcome.status, outcome.stdout) == (0, "42\n"), str(outcome)


def test_a_notice_that_nothing_reads_is_dropped():
    source = "from tessel.client.link import print_notice; print_notice('waiting'); print(1)"
    reader, writer = os.pipe()
    os.close(reader)
    with open(writer, "wb") as dead:
        assert subprocess.check_output([sys.executable, "-c", source], stderr=dead) == b"1\n"
