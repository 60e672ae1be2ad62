"""Checks the runs of a drawn program that prints its attempts. This has no I/O."""

import itertools
import re
from collections import defaultdict

from tests.promises.comparing import unlike_files, unlike_output
from tests.promises.scripts.marks import MARK, without_nonces


def _real_runs(study):
    return [(number, run) for number, run in enumerate(study["runs"]) if not run["dry"]]


def sequential_end(study):
    """A run that is left alone ends as the oracle's does, with a task's error or without."""
    for number, run in _real_runs(study):
        true = run["oracle"]
        error = true["stderr"].splitlines()[-1] if true["status"] else ""
        if not run["harm"] and (run["status"] != true["status"] or error not in run["stderr"]):
            yield f"run {number} ended with status {run['status']}: {run['stderr'][-1500:]}"


def output_so_far(study):
    for number, run in _real_runs(study):
        texts = (without_nonces(each["stdout"]) for each in (run, run["oracle"]))
        yield from unlike_output(number, *texts, is_whole=not run["harm"])


def files_at_any_end(study):
    for number, run in _real_runs(study):
        if not run["harm"]:
            for text in unlike_files(run["files"], run["oracle"]["files"], without_nonces):
                yield f"after run {number}, {text}"


def same_attempts(study):
    marks = defaultdict(set)
    for _, run in _real_runs(study):
        for match in MARK.finditer(" ".join([run["stdout"], *run["files"].values()])):
            marks[without_nonces(match[0])].add(match[0])
    for each in marks.values():
        if len(each) > 1:
            yield f"a call is visible as {sorted(each)}"


def shown_calls_skipped(study):
    shown = set()
    for number, run in _real_runs(study):
        if not run["status"] and run["skipped"] < len(shown):
            yield f"run {number} skipped {run['skipped']} calls, and {len(shown)} had been shown"
        shown.update(re.findall(r"^task (\d+):\S+\s(?!failing)", run["stdout"], re.MULTILINE))


def dry_run_changes_nothing(study):
    for before, run in itertools.pairwise(study["runs"]):
        if run["dry"]:
            if run["status"]:
                yield f"a dry run ended with status {run['status']}: {run['stderr'][-1500:]}"
            files = {path: text for path, text in run["files"].items() if ".tessel-" not in path}
            yield from unlike_files(files, before["files"], str)


STUDY_PROMISES = [
    sequential_end,
    output_so_far,
    files_at_any_end,
    same_attempts,
    shown_calls_skipped,
    dry_run_changes_nothing,
]
