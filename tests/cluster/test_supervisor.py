"""The process that keeps an embedded cluster's members running."""

import json

import psutil

from tests.cluster.test_scripts import SCRIPT
from tests.support.commands import TESSEL, Command


def test_the_job_goes_on_when_it_is_killed(tmp_path):
    (tmp_path / "script.py").write_text(SCRIPT)
    env = {"TESSEL_HOME": str(tmp_path / "home"), "TESSEL_SLOTS": "2"}
    with Command([TESSEL, "run", "script.py"], folder=tmp_path, env=env) as script:
        script.wait_for(lambda: "stored" in script.stderr, "the outputs to be stored")
        [node] = tmp_path.glob("home/jobs/*/run/node0.json")
        psutil.Process(json.loads(node.read_text())["pid"]).parent().kill()
        (tmp_path / "go").touch()
        assert (script.wait(), script.stdout) == (0, "40\n"), str(script)


def test_it_waits_for_its_members_though_the_script_ignores_children(tmp_path):
    (tmp_path / "script.py").write_text("import tessel\nprint(tessel.task(abs)(-1))")
    words = "env", "--ignore-signal=CHLD", TESSEL, "run", "script.py"
    with Command(words, folder=tmp_path, env={"TESSEL_SLOTS": "2"}) as script:
        assert (script.wait(), script.stdout) == (0, "1\n"), str(script)
        assert "Traceback" not in script.stderr, str(script)
