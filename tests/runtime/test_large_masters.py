"""What only a master of very many calls, or a swamped one, does."""

import os

from tessel.core.inbox import Throttle
from tests.support.scripts import SCRIPT, write_files

# The master is slow to die, as if it had much to free, until the test lets it.
SLOW_TO_FREE = """
    import os, sys, time
    from pathlib import Path

    if "tessel.master" in sys.orig_argv:
        def die(status, die=os._exit):
            for _ in range(6000):
                if not Path(__file__).with_name("held").exists():
                    break
                time.sleep(0.1)
            die(status)

        os._exit = die
"""

SOURCE = """
    from tessel import sync, task
    from tessel.client import link

    link._CALLS_SLOW_TO_FREE = 10

    @task
    def double(number):
        return 2 * number

    print(sum(sync([double(number) for number in range(20)])))
"""


def test_a_script_does_not_wait_until_its_large_master_has_been_freed(cluster, tmp_path):
    write_files(tmp_path, {"site/sitecustomize.py": SLOW_TO_FREE, "site/held": ""})
    write_files(tmp_path / "work", {SCRIPT: SOURCE})
    (temporary := tmp_path / "tmp").mkdir()
    path = [str(tmp_path / "site"), *filter(None, [os.environ.get("PYTHONPATH")])]
    env = {"PYTHONPATH": os.pathsep.join(path), "TMPDIR": str(temporary)}
    try:
        outcome = cluster.runner.run(tmp_path / "work", env=env)
    finally:
        (tmp_path / "site/held").unlink()
    assert (outcome.status, outcome.stdout) == (0, "380\n")
    assert not list(temporary.glob("tessel-*-master-*"))


def test_only_a_swamped_master_rests_and_only_after_a_full_round():
    throttle = Throttle()
    assert throttle.allows(10.0, 0.4, was_cut_short=False)
    assert throttle.allows(10.5, 0.4, was_cut_short=True)
    assert throttle.allows(11.0, 2.0, was_cut_short=False)
    assert not throttle.allows(11.5, 0.0, was_cut_short=True)
    assert not throttle.allows(11.9, 0.0, was_cut_short=False)
    assert throttle.allows(12.0, 0.0, was_cut_short=False)
    assert throttle.allows(200.0, 0.0, was_cut_short=True)
