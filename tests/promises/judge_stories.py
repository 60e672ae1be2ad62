"""Checks a story against each promise about second runs and limits. This has no I/O."""

import itertools
import re
import signal

from tests.promises.scripts.marks import without_nonces
from tests.undo.harness import MARKER

#: The only changes after which a run may be refused, and what it must then say.
_REFUSALS = {
    "stage off": "--keep",
    "end": "was stopped as it ended.*--fresh",
    "records lost": "the heads have (lost|no record)|put back from an old copy",
    "no room": "disks are full",
}
_SAME_VALUES = "", "end", "records lost"
_LONGEST_WAIT_SECONDS, _LEAST_PACE = 20, 0.25


def _differences(run, oracle):
    """Files that the oracle left alone are for `nothing_lost`."""
    if without_nonces(run["stdout"]) != without_nonces(oracle["stdout"]):
        yield f"it printed {run['stdout'][-300:]!r}, not {oracle['stdout'][-300:]!r}"
    for path in sorted({*run["files"], *oracle["files"]}):
        got, wanted = run["files"].get(path, "absent"), oracle["files"].get(path, "absent")
        if wanted != oracle["start"].get(path) and without_nonces(got) != without_nonces(wanted):
            yield f"{path} ends as {got!r}, not {wanted!r}"


def _is_new_job(run):
    return "new_job" in run and not any(_differences(run, run["new_job"]))


def is_refusal(run, change):
    """Its standard error ends with Tessel's message for that change, and not another's error."""
    last = re.findall(r"^(tessel(?=[:.])|[\w.]*(?:Error|Exception)\b)", run["stderr"], re.MULTILINE)
    says_why = change in _REFUSALS and re.search(_REFUSALS[change], run["stderr"])
    return run["status"] > 0 and last[-1:] == ["tessel"] and bool(says_why)


def _was_refused(run):
    return run["status"] != 0 and not run["harm"]


def sequential_rerun(story):
    for number, run in enumerate(story["runs"]):
        if run["status"] == 0 and not _is_new_job(run):
            yield from (f"run {number}: {text}" for text in _differences(run, run["oracle"]))


def applied_once(story):
    for before, run in itertools.pairwise(story["runs"]):
        if "new_job" not in run:
            continue
        if before["status"] == 0 and not _is_new_job(run):
            yield "the run after a clean finish was not a new job"
        if before["status"] != 0 and _is_new_job(run):
            seen = {key: before[key] for key in ("harm", "status", "listed")}
            yield f"every update was applied again, after a run that ended with {seen}"
    for run in filter(_was_refused, story["runs"]):
        for path, text in run["files"].items():
            if len(lines := without_nonces(text).splitlines()) > len(set(lines)):
                yield f"a run stopped, but {path} had become {text!r}"


def same_values(story):
    printed = []  # By any run since the last change. A refused one prints nothing.
    for number, run in enumerate(story["runs"]):
        if run["change"] not in _SAME_VALUES or _is_new_job(run):
            printed = []
        lines = run["stdout"].split("\n")[:-1]
        if unlike := [pair for pair in zip(printed, lines, strict=False) if pair[0] != pair[1]]:
            yield f"{unlike[0][0]!r} was printed, and by run {number} {unlike[0][1]!r}"
        printed += lines[len(printed) :]


def nothing_lost(story):
    left, originals = story["left"], story["originals"]
    for look in story["looks"]:
        # A script that ends by its own error takes the marker away, after `left` was read.
        has_failed = story["runs"][0]["harm"] == "fail"
        stayed = [path for path in left if not (has_failed and path.startswith(MARKER))]
        if changed := sorted(path for path in stayed if look.get(path) != left[path]):
            yield f"a run in another folder took or changed {changed}"
    for number, run in enumerate(story["runs"]):
        if run["status"] == 0:
            oracle = run["oracle"]
            for path, text in (originals | left).items():
                untouched = oracle["files"].get(path) == oracle["start"].get(path)
                if path.startswith(MARKER):
                    if path in run["files"]:
                        yield f"run {number} has finished the job, and left its marker {path}"
                elif untouched and (got := run["files"].get(path, "absent")) != text:
                    yield f"run {number} does not make {path}, which was {text!r} and is {got!r}"
        elif _was_refused(run) and not _follows_a_finished_job(story["runs"][number - 1], run):
            only_copies = [
                one for one in left.items() if not _was_made_again(one[0], run, originals)
            ]
            for path, text in [*originals.items(), *only_copies]:
                # A script that ends by itself, as before that refusal, takes the marker away.
                is_spent = path.startswith(MARKER) and run["change"] == "stage off"
                if text not in run["kept"] and not is_spent:
                    yield f"run {number} stopped, and {text!r} of {path} is nowhere"


def _follows_a_finished_job(before, run):
    """Line by line, too, the originals are gone once every file has its last content.

    A job that is still listed has yet to resume, and needs them.
    """
    return run["change"] == "end" and _has_all_files(run) and not before.get("listed")


def _has_all_files(run):
    return not any(_differences(run | {"stdout": run["oracle"]["stdout"]}, run["oracle"]))


def _was_made_again(path, run, originals):
    return run["files"].get(path, originals.get(path)) != originals.get(path)


def clear_refusal(story):
    for number, run in enumerate(story["runs"]):
        if not _was_refused(run):
            continue
        stop = f"run {number} stopped with status {run['status']}"
        was_killed = story["runs"][number - 1]["status"] == -signal.SIGKILL
        if not is_refusal(run, run["change"]):
            yield f"{stop}, and {run['change']!r} is no cause for this: {run['stderr'][-600:]}"
        elif run["change"] == "end" and not (was_killed and _has_all_files(run)):
            yield f"{stop}, and no finished job had been killed: {run['stderr'][-600:]}"


def nodes_survive(story):
    if story.get("dead_nodes"):
        yield f"{len(story['dead_nodes'])} nodes died, though nothing was done to them"


def store_within_limit(story):
    store = story.get("store")
    if store and store["most"] > store["limit"] + store["value"]:
        yield f"a node held {store['most']:,} bytes, and its limit is {store['limit']:,}"


def whole_standard_error(story):
    stderr = story.get("stderr")
    if stderr and stderr["arrived"] < stderr["written"]:
        yield f"{stderr['arrived']:,} of {stderr['written']:,} bytes arrived"


def keeps_pace(story):
    """The first half of the cut is for noticing it."""
    if not (pace := story.get("pace")):
        return
    rounds, cut = pace["rounds"], pace["cut"]
    moments = [0, *(at for at in rounds if 0 < at < cut), cut]
    wait = max(later - earlier for earlier, later in itertools.pairwise(moments))
    before = sum(-pace["before"] < at <= 0 for at in rounds) / pace["before"]
    after = sum(cut / 2 < at <= cut for at in rounds) / (cut / 2)
    if wait > _LONGEST_WAIT_SECONDS or after < _LEAST_PACE * before:
        yield f"rounds a second went from {before:.2f} to {after:.2f}, with a wait of {wait:.0f} s"


STORY_PROMISES = [
    sequential_rerun,
    applied_once,
    same_values,
    nothing_lost,
    clear_refusal,
    nodes_survive,
    store_within_limit,
    whole_standard_error,
    keeps_pace,
]


def count_story(story):
    runs = story["runs"]
    ends = [pair for pair in itertools.pairwise(runs) if "new_job" in pair[1]]
    return {
        "stories": 1,
        "stories' runs": len(runs),
        "stories with a refusal": any(map(_was_refused, runs)),
        "ends: exit 0": sum(first["status"] == 0 for first, _ in ends),
        "ends: resumed or refused": sum(a["status"] != 0 and not _is_new_job(b) for a, b in ends),
    }
