"""Stories in which a job stops, and something has changed by the next run."""

import shutil
import signal
import time

from tests.promises.faults.desks import any_desk, embedded_desk, shared_desk, tell
from tests.promises.faults.turn import fault
from tests.support.scripts import write_files

STOPS = [signal.SIGKILL, signal.SIGINT, "fail"]


def _stopped_story(turn):
    story = tell(turn, any_desk(turn))
    turn.strike(story.record["name"])
    story.start()
    story.leave(turn.pick([1, 2, 3]), turn.pick(STOPS))
    return story


def _edit(turn, old, new, change="edit"):
    """The edited script may be killed too, before it has got far."""
    story = _stopped_story(turn)
    story.desk.edit(old, new)
    if turn.random.random() < 0.4:
        story.start(change)
        time.sleep(turn.random.uniform(0.2, 2))
        story.stop(signal.SIGKILL)
    story.rerun(change)


@fault(3, "testbed")
def turn_stage_off(turn):
    _edit(turn, "RUN_MODELS = True", "RUN_MODELS = False", "stage off")


@fault(2, "testbed")
def insert_call(turn):
    _edit(turn, "# The first call goes here.", 'deposit("balance.txt", "a grant")')


@fault(3, "testbed")
def change_argument(turn):
    _edit(turn, *turn.pick([("RATE = 5", "RATE = 7"), ("MEMBERS = 3", "MEMBERS = 2")]))


@fault(2, "testbed")
def change_variable(turn):
    """Only a program that a task starts reads it."""
    story = _stopped_story(turn)
    story.desk.env["SCENARIO"] = "ssp585"
    story.rerun("variable SCENARIO")


@fault(1, "testbed")
def log_in_again(turn):
    story = _stopped_story(turn)
    story.desk.env |= {"SSH_TTY": "/dev/pts/9", "XDG_SESSION_ID": "77", "SLURM_JOB_ID": "4242"}
    story.desk.env |= {"OLDPWD": "/", "SHLVL": "7", "TERM": "vt100", "TMUX_PANE": "%3"}
    story.rerun()


@fault(3, "testbed")
def use_two_folders(turn):
    """One script has other inputs in each. The first run is stopped, or is still running."""
    desk = any_desk(turn)
    first, second = tell(turn, desk, "control"), tell(turn, desk, "warming")
    turn.strike(first.record["name"])
    first.start()
    if turn.random.random() < 0.5:
        second.start()
        first.reach(2, passing=1)
        second.end()
        first.end()
    else:
        first.leave(turn.pick([1, 2, 3]), turn.pick(STOPS))
        second.rerun()
        first.look()
        first.rerun()


@fault(3, "testbed")
def reuse_finished_job(turn):
    """The folder is made as it was, so every call of the next run is one that was kept."""
    turn.claim(
        "disks", *(node for node in turn.testbed.nodes if node.small)
    )  # Full ones keep none.
    story = tell(turn, turn.pick([embedded_desk, shared_desk])(turn))
    story.desk.options = ["--reuse"]
    turn.strike(story.record["name"])
    story.start()
    if turn.random.random() < 0.5:
        story.leave(turn.pick([1, 2, 3]), turn.pick(STOPS))
        story.start()
    story.end()
    shutil.rmtree(story.folder)
    write_files(story.folder, story.record["originals"])
    story.record["left"] = {}
    story.start()
    if turn.random.random() < 0.5:
        story.reach(pause := turn.pick([1, 2, 3]), pause - 1)
        story.stop(turn.pick(STOPS))
        story.start()
    story.end()


@fault(1.5, "testbed")
def collect_at_other_times(turn):
    story = tell(turn, embedded_desk(turn, "strains.py", ["garbage"]))
    turn.strike(story.record["name"])
    thresholds = turn.random.sample([50, 100, 300, 700, 5000], 2)
    story.start()
    story.type(f"{thresholds[0]}\n")
    story.leave(1, signal.SIGKILL)
    story.start()
    story.type(f"{thresholds[1]}\n")
    story.end()
