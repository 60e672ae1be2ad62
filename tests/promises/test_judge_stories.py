"""Proof that the judge notices a story that breaks a promise, and lets an honest one pass."""

import copy
import signal

import pytest

from tests.promises.history import History, read_events
from tests.promises.judge import judge
from tests.promises.judge_stories import STORY_PROMISES
from tests.promises.stories import Desk, Story, campaign_inputs
from tests.undo.harness import MARKER

ENDED = "tessel: the last run was stopped as it ended. To do that, add --fresh\n"
ROUNDS = [at / 2 for at in range(-20, 90)]
MEASURES = {
    "dead_nodes": [],
    "store": {"most": 43, "limit": 40, "value": 4},
    "stderr": {"written": 100, "arrived": 100},
    "pace": {"rounds": ROUNDS, "before": 10, "cut": 45},
}


@pytest.fixture(scope="module")
def honest(cluster, tmp_path_factory):
    """Run 0 is killed half way, run 1 resumes and ends, and run 2 is a new job."""
    root = tmp_path_factory.mktemp("story")
    history, desk = History(root / "history"), Desk(root, "campaign.py", cluster=cluster.folder)
    with Story(desk, history, "honest", originals=campaign_inputs("control")) as story:
        story.start()
        story.leave(2, signal.SIGKILL)
        story.look()
        story.start()
        story.end().update(listed=False)
        story.start("end")
        story.run["new_job"] = desk.oracle(story.record["runs"][1]["files"])
        story.end()
    [record] = read_events(history.folder)
    return record | MEASURES


def change_run(number, **fields):
    return lambda story: story["runs"][number].update(fields)


def change_file(path, change):
    def doctor(story):
        files = story["runs"][1]["files"]
        files[path] = change(files.get(path, ""))

    return doctor


def refused(**fields):
    """Run 1 stops before it has changed anything."""

    def doctor(story):
        del story["runs"][2]
        run = {"status": 1, "stdout": "", "stderr": "tessel: add --keep\n", "change": "stage off"}
        run["files"] = story["left"]
        run["kept"] = [*story["left"].values(), *story["originals"].values()]
        story["runs"][1].update(run | fields)

    return doctor


def refuse_once_all_is_done(story):
    refused(change="end", stderr=ENDED, kept=[], files=story["runs"][1]["files"])(story)


def refuse_after_ctrl_c(story):
    refuse_once_all_is_done(story)
    story["runs"][0].update(harm="SIGINT", status=130)


def refuse_a_listed_job(story):
    refuse_once_all_is_done(story)
    story["runs"][0]["listed"] = True


def resume_after_a_clean_finish(story):
    story["runs"][2]["files"] = story["runs"][1]["files"]


def print_other_draws(story):
    first, rest = story["runs"][1]["stdout"].split("\n", 1)
    story["runs"][1]["stdout"] = f"{first[:-12]}{'0' * 12}\n{rest}"


def redraw_after_a_refusal(story):
    story["runs"][1]["change"] = "records lost"
    refusal = story["runs"][1] | {"status": 1, "stdout": ""}
    print_other_draws(story)
    story["runs"].insert(1, refusal)


def turn_stage_off_and_lose_its_file(story):
    run = story["runs"][1]
    run["oracle"]["files"]["forecast0.txt"] = run["oracle"]["start"]["forecast0.txt"]
    del run["files"]["forecast0.txt"]


def marker_of(story):
    [marker] = [path for path in story["left"] if path.startswith(MARKER)]
    return marker


def leave_the_marker(story):
    story["runs"][1]["files"][marker_of(story)] = story["left"][marker_of(story)]


def measure(name, **fields):
    return lambda story: story[name].update(fields)


DOCTORS = {
    "old output": ("sequential_rerun", change_file("plot0.txt", lambda t: t.replace("5", "7", 1))),
    "updates from the half-way file": (
        "sequential_rerun",
        change_file("hours.txt", lambda t: t * 2),
    ),
    "stray file": ("sequential_rerun", change_file("half.txt", lambda _: "torn")),
    "Ctrl-C, then a new job": ("applied_once", change_run(1, harm="SIGINT", status=130)),
    "kill -9, then a new job": ("applied_once", change_run(1, harm="SIGKILL", status=-9)),
    "no new job": ("applied_once", resume_after_a_clean_finish),
    "refused too late": ("applied_once", refused(files={"hours.txt": "one\none\n"})),
    "done task runs again": ("same_values", print_other_draws),
    "lost job starts again": ("same_values", redraw_after_a_refusal),
    "stage's output gone": ("nothing_lost", turn_stage_off_and_lose_its_file),
    "input changed": ("nothing_lost", change_file("run0/input.nml", lambda _: "")),
    "other folder takes a file": ("nothing_lost", lambda s: s["looks"][0].pop("plot0.txt")),
    "other folder takes the marker": ("nothing_lost", lambda s: s["looks"][0].pop(marker_of(s))),
    "marker outlives its job": ("nothing_lost", leave_the_marker),
    "refusal drops the originals": ("nothing_lost", refused(kept=[])),
    "end refused half way, with no originals": ("nothing_lost", refused(change="end", kept=[])),
    "listed, with no originals": ("nothing_lost", refuse_a_listed_job),
    "needless refusal": ("clear_refusal", refused(change="")),
    "crash": ("clear_refusal", refused(stderr="tessel: --keep\nFileNotFoundError: run0\n")),
    "new variable refused": (
        "clear_refusal",
        refused(change="variable SCENARIO", stderr="tessel: SCENARIO"),
    ),
    "new argument refused": ("clear_refusal", refused(change="edit")),
    "full store, other words": ("clear_refusal", refused(change="no room")),
    "end refused half way": ("clear_refusal", refused(change="end", stderr=ENDED)),
    "Ctrl-C, then a refusal": ("clear_refusal", refuse_after_ctrl_c),
    "node dies": ("nodes_survive", lambda story: story["dead_nodes"].append(1)),
    "store overflows": ("store_within_limit", measure("store", most=45)),
    "lines dropped": ("whole_standard_error", measure("stderr", arrived=99)),
    "long wait": ("keeps_pace", measure("pace", rounds=[at for at in ROUNDS if not 0 < at < 21])),
    "crawl": ("keeps_pace", measure("pace", rounds=[*ROUNDS[:20], 15, 30, 44])),
}
EXCUSED = {
    "as it was": lambda _: None,
    "a refusal once all is done": refuse_once_all_is_done,
    "a question about a stage that is off": refused(),
}


def broken_promises(story, doctor):
    doctor(doctored := copy.deepcopy(story))
    return {violation.promise for violation in judge([doctored])[0]}


@pytest.mark.parametrize("name", EXCUSED)
def test_an_honest_story_passes(name, honest):
    assert broken_promises(honest, EXCUSED[name]) == set()


@pytest.mark.parametrize("name", DOCTORS)
def test_a_doctored_story_is_caught(name, honest):
    promise, doctor = DOCTORS[name]
    assert promise in broken_promises(honest, doctor)


def test_every_rule_has_a_doctored_story():
    rules = {rule.__name__ for rule in STORY_PROMISES}
    assert {promise for promise, _ in DOCTORS.values()} == rules
