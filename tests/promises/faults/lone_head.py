"""Stories in which a cluster's only head loses records, which is beyond the failure model."""

import shutil
import signal
import time
from pathlib import Path

import psutil

from tests.promises.faults.desks import private_desk, tell
from tests.promises.faults.members import bounce, restore, wipe
from tests.promises.faults.scripts import stop_script
from tests.promises.faults.turn import fault
from tests.promises.testbed import await_recovery, copy_disk, is_alive


def _restart_head(cluster, change_disk):
    [head] = cluster.status()["heads"]
    process = psutil.Process(head["pid"])
    process.kill()
    await_recovery(lambda: not is_alive(process), "the head to die")
    change_disk(Path(head["data_dir"]))
    cluster.up()


def _lose_records(turn, copied, *script):
    """The head's disk is copied "never", "before" the job or "during" it, and later put back."""
    desk, cluster = private_desk(turn, *script, nodes=turn.pick([2, 3, 4]), slots=1)
    story, copy = tell(turn, desk), cluster.folder / "copy of the head"
    turn.strike(story.record["name"])

    def put_back(disk):
        shutil.rmtree(disk)
        if copy.exists():
            copy.rename(disk)

    if copied == "before":
        _restart_head(cluster, lambda disk: copy_disk(disk, copy))
    story.start()
    story.reach(1)
    if copied == "during":
        _restart_head(cluster, lambda disk: copy_disk(disk, copy))
    pause = turn.pick([2, 3])
    if turn.random.random() < 0.7:
        story.leave(pause, signal.SIGKILL)
        _restart_head(cluster, put_back)
    else:  # The script lives through it.
        story.reach(pause, passing=pause - 1)
        story.run["change"] = "records lost"
        _restart_head(cluster, put_back)
        if not story.end()["status"]:
            return
    story.rerun("records lost")


@fault(2, "testbed")
def wipe_lone_head(turn):
    _lose_records(turn, turn.pick(["never", "before"]))


@fault(2, "testbed")
def old_lone_head_disk(turn):
    _lose_records(turn, "during", *turn.pick([["campaign.py"], ["strains.py", ["draws"]]]))


@fault(2, "testbed", "lone head")
def lose_records_under_load(turn):
    """The same for the cluster under load. Each of its jobs gets one more run, and is then over."""
    testbed, [head] = turn.testbed, turn.testbed.heads
    turn.claim("disks", "network", *testbed.members)
    rolled_back = turn.random.random() < 0.5
    if rolled_back:
        shutil.rmtree(head.old_disk, ignore_errors=True)
        head.kill()
        copy_disk(head.disk, head.old_disk)
        head.start()
        time.sleep(turn.random.uniform(1, 4))
    jobs = turn.all_jobs()
    for job in jobs:
        stop_script(job)
        job.await_overtaken()

    def lose():
        (restore if rolled_back else wipe)(turn, head)
        head.settle()

    bounce(turn, [head], lose)
    testbed.await_ready(testbed.members)
    for job in jobs:
        job.run_without_records()
    for job in jobs:
        await_recovery(job.run.is_done, f"{job.name} to end or be refused")
        job.finish()
    await_recovery(testbed.discard_jobs, "the refused jobs to be discarded")
