"""What a script lets go of on its way out is not freed, for its next run needs it."""

import pytest

from tessel.client.drops import Drops
from tests.resume.jobs import Job
from tests.support.scripts import SCRIPT

# `settle` waits until the ledger has every free that the script has sent: a later task is done.
PRELUDE = """
import atexit, os, sys
import numpy as np
from control import FOLDER, ran
from tessel import *

@task
def member(number):
    ran("member")
    return np.full(10_000, number)

@task
def add(number, total: Accumulate[np.ndarray]):
    ran("add")
    total += number

def load(number):
    if number == 5 and os.path.exists(FOLDER + "/trouble"):
        sync(task(abs)(-1))
        barrier()
        raise {error}
    return number

def settle():
    sync(task(abs)(-2))
    sync(task(abs)(-3))
"""
STUDY = "print(sum(run.sum() for run in [member(load(n)) for n in range(6)]))"
SUMMARY = "settle()\nsys.exit(os.path.exists(FOLDER + '/trouble'))"
SCRIPTS = {
    "exit handler": f"atexit.register(settle)\n{STUDY}",
    "finally": f"try:\n    {STUDY}\nfinally:\n    settle()",
    "exit": f"try:\n    {STUDY}\nexcept BaseException:\n    settle()\n    sys.exit(2)",
    "inside a handler": f"""
try:
    raise OSError
except OSError:
    try:
        {STUDY}
    finally:
        settle()
""",
    "status from main": """
def main():
    runs = [member(n) for n in range(5)]
    try:
        runs.append(member(load(5)))
    except BaseException:
        return 1
    print(sum(run.sum() for run in runs))
atexit.register(settle)
sys.exit(main())
""",
    "a summary": f"try:\n    {STUDY}\nexcept BaseException:\n    pass\n{SUMMARY}",
    "a summary after a named error": f"""
def main():
    runs = [member(n) for n in range(5)]
    print(sum(run.sum() for run in [*runs, member(load(5))]))
try:
    main()
except BaseException as error:
    print(repr(error))
{SUMMARY}
""",
    "accumulator": """
total = np.zeros(10_000)
try:
    for n in range(6):
        add(load(n), total)
finally:
    print(sync(total).sum())
    settle()
""",
}


@pytest.mark.parametrize("name", SCRIPTS)
@pytest.mark.parametrize("error", ["ValueError", "KeyboardInterrupt"])
def test_done_tasks_do_not_run_again(name, error, cluster, tmp_path):
    source = PRELUDE.format(error=error) + SCRIPTS[name]
    if name == "accumulator":  # A barrier would apply the updates, and the script then goes on.
        source = source.replace("        barrier()\n", "")
    job = Job(tmp_path, cluster.runner, {SCRIPT: source})
    (job.control / "trouble").touch()
    outcome, ran = job.run()
    assert outcome.status and ran.total() == 5, str(outcome)
    (job.control / "trouble").unlink()
    assert job.finish()[1].total() == 1


def test_a_drop_counts_once_the_script_goes_on():
    drops = Drops(lambda: 10)
    drops.drop(2), drops.drop(-1)
    assert drops.take() == ([-1], [])
    drops.before_call()
    drops.drop(4)
    assert drops.take() == ([2], [])
    with drops:
        drops.drop(6)
        assert drops.take() == ([4, 6], [])


def test_a_handler_frees_only_its_own_versions():
    drops = Drops(lambda: 10)
    try:
        raise ValueError
    except ValueError:
        drops.before_call()
        drops.drop(2), drops.drop(11), drops.replace((4, 12)), drops.replace((13, 14))
        drops.before_call()
        assert drops.take() == ([11], [(13, 14)])
    drops.before_call()
    assert drops.take() == ([2], [(4, 12)])


def test_what_was_made_before_a_signal_stays_until_a_good_end():
    drops = Drops(lambda: 10)
    with pytest.raises(KeyboardInterrupt), drops:
        raise KeyboardInterrupt
    drops.drop(2), drops.drop(11), drops.drop(-1), drops.replace((4, 12))
    drops.before_call()
    assert drops.take() == ([-1, 11], [])
    drops.end()
    assert drops.take() == ([2], [(4, 12)])
