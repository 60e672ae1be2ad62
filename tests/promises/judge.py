"""Checks a history against each promise. README.md explains the rules; this has no I/O."""

import bisect
import math
import re
from collections import Counter, defaultdict
from typing import NamedTuple

from tessel.protocol.ahead import FAR
from tests.promises.comparing import unlike_files, unlike_output
from tests.promises.judge_stories import STORY_PROMISES, count_story, is_refusal
from tests.promises.judge_studies import STUDY_PROMISES
from tests.promises.scripts.marks import MARK, printed_attempts, without_nonces

ORACLE_RUN = 0
_RESULT = re.compile(r"result(\d+)\.bin")
_SCRIPTS_OWN = "kept", "archive", "run/", "rows.txt"  # It may be seen writing these, as anywhere.
_ABSENCE_SECONDS = 60  # A remake stands in for this wait, so none is owed to an older loss.
_NOTICE_SECONDS = 5  # A run may tell of a loss a little after the master has acted on it.
_LEAST_TASK_BYTES = 108  # What a call with no arguments, inputs or outputs takes of the window.


class Violation(NamedTuple):
    promise: str
    job: str
    detail: str


class JobHistory:
    def __init__(self, events, disks_read):
        self.of = defaultdict(list)
        for event in events:
            self.of[event["kind"]].append(event)
        [self.plan] = self.of["job"]
        self.has_nonces = self.plan["nonces"] in ("random", "dated")
        self.is_logged = self.plan["nonces"] != "unlogged"
        self.ended = {end["run"]: end for end in self.of["ended"]}
        printed = (printed_attempts(end["stdout"], end["time"]) for end in self.ended.values())
        self.of["attempt"] += {(e["run"], e["mark"]): e for run in printed for e in run}.values()
        self.oracle = self.ended.pop(ORACLE_RUN)
        self.syncs = defaultdict(list)
        for sync in self.of["sync"]:
            self.syncs[sync["run"]].append(sync["text"])
        self.true_syncs = self.syncs.pop(ORACLE_RUN, [])
        self.attempts = [one for one in self.of["attempt"] if one["run"] != ORACLE_RUN]
        self.batches = [batch for view in self.of["ledger"] for batch in view["batches"]]
        self.records_lost = next(iter(self.of["records lost"]), {})
        self.visible, self.untraced = self.trace()
        self.copies_at_rest = dict(self._count_copies(disks_read))

    def _count_copies(self, disks_read):
        """For each audit, count the copies of what was live whenever one of its disks was read."""
        for label, disks in disks_read.items():
            readings = [one for one in self.of["holdings"] if one["label"] == label]
            if len(readings) >= disks:  # Otherwise the job began or ended meanwhile.
                live = set.intersection(*(set(one["live"]) for one in readings))
                held = Counter(number for one in readings for number in one["held"])
                yield label, {number: held[number] for number in live}

    def comparable(self, text):
        return without_nonces(text) if self.has_nonces else text

    def trace(self, before=math.inf):
        """Return the attempts behind all that runs have shown: marks by call, and strays."""
        shown = [text for run, texts in self.syncs.items() if run < before for text in texts]
        shown += [end["stdout"] for run, end in self.ended.items() if run < before]
        folders = [one for one in self.of["glimpse"] if one["run"] < before]
        folders += self.of["files"] if before == math.inf else []
        shown += {text for event in folders for text in event["files"].values()}
        logged = {one["mark"]: one for one in self.attempts}
        visible, untraced = defaultdict(set), []
        while shown:
            for match in MARK.finditer(shown.pop()):
                mark, marks = match[0], visible[int(match[1])]
                if mark not in marks:
                    marks.add(mark)
                    if mark in logged:
                        shown.append(str(logged[mark]["inputs"]))
                    elif self.is_logged:
                        untraced.append(mark)
        return visible, untraced


def sequential_values(job):
    for run, texts in job.syncs.items():
        for number, text in enumerate(texts):
            true = job.true_syncs[number] if number < len(job.true_syncs) else ""
            if job.comparable(text) != job.comparable(true):
                yield f"sync {number} of run {run} gave {text[:200]!r}, not {true[:200]!r}"
                break


def sequential_output(job):
    true = job.comparable(job.oracle["stdout"])
    for run, end in job.ended.items():
        text = job.comparable(end["stdout"])
        yield from unlike_output(run, text, true, is_whole=end["status"] == 0)


def sequential_files(job):
    for event in job.of["files"]:
        yield from unlike_files(event["files"], job.plan["files"], job.comparable)


def whole_versions(job):
    true = {(one["path"], job.comparable(one["text"])) for one in job.of["version"]}
    rows = job.comparable(job.plan["files"].get("rows.txt", ""))
    for seen in job.of["glimpse"]:
        for path, text in seen["files"].items():
            if (path, job.comparable(text)) in true:
                continue
            is_partial = (
                not text.strip("\0")
                or text.endswith("torn")
                or (
                    path == "rows.txt" and rows.startswith(job.comparable(text.rpartition("\n")[0]))
                )
            )
            if not (is_partial and path.startswith(_SCRIPTS_OWN)):
                yield f"in run {seen['run']}, {path} was {text[-200:]!r}, as it never is in turn"


def _results(paths):
    return {int(match[1]) for match in map(_RESULT.fullmatch, paths) if match}


def files_in_order(job):
    every, begun = _results(job.plan["files"]), _first_attempts(job)
    shown = defaultdict(set)  # By run, since each undoes what the last left.
    for seen in job.of["glimpse"]:
        there, last = _results(seen["files"]), max(_results(seen["early"]), default=0)
        if late := [call for call, at in begun.items() if call < last and at > seen["by"]]:
            yield f"run {seen['run']} showed result {last} before call {min(late)} had begun"
        if missing := {call for call in every if call < last}.union(shown[seen["run"]]) - there:
            yield f"in run {seen['run']}, results {sorted(missing)} were gone, or came after {last}"
        shown[seen["run"]] |= there


def _first_attempts(job):
    """Return when each call began, if clocks agree. Only its visible attempt counts, if any."""
    begun = {}
    if job.plan.get("one_machine"):
        for one in job.attempts:
            if one["mark"] in job.visible.get(call := _call(one), [one["mark"]]):
                begun[call] = min(one["time"], begun.get(call, math.inf))
    return begun


def _stale(job, attempts):
    true = {one["mark"].partition("~")[0] for one in job.of["attempt"] if one["run"] == ORACLE_RUN}
    return (one for one in attempts if one["mark"].partition("~")[0] not in true)


def fresh_inputs(job):
    attempts = job.attempts
    if job.plan.get("undeclared"):  # Such a read can only be checked afterwards.
        attempts = [one for one in attempts if one["mark"] in job.visible.get(_call(one), ())]
    for one in _stale(job, attempts):
        yield f"attempt {one['mark']} of run {one['run']} read {one['inputs']}"


def one_attempt(job):
    for call, marks in sorted(job.visible.items()):
        if len(marks) > 1:
            yield f"call {call} is visible as {sorted(marks)}"


def _standing(job):
    """Return each record's epoch and task, less those taken back for a stale undeclared read."""
    if not job.plan.get("undeclared"):
        return [(b["epoch"], task) for b in job.batches for task in b["done"] if task < FAR]
    records = []
    for batch in job.batches:
        records = [each for each in records if each[0] not in batch["revoked"]]
        made = zip(batch["fingerprints"], batch["done"], strict=True)
        records += [(fingerprint, batch["epoch"], task) for fingerprint, task in made]
    return [(epoch, task) for _, epoch, task in records if task < FAR]


def _revoked(job):
    """Count the records that were taken back, but for those of scouts' attempts."""
    guesses, count = set(), 0
    for batch in job.batches:
        guesses.update(new for old, new in batch.get("renamed", ()) if old in guesses)
        count += sum(fingerprint not in guesses for fingerprint in batch.get("revoked", ()))
        made = zip(batch.get("fingerprints", ()), batch["done"], strict=False)
        guesses.update(fingerprint for fingerprint, task in made if task >= FAR)
    return count


def _lost_two_nodes(job, start, end):
    """Whether one run said, between those times, that it had lost two different nodes."""
    lost = defaultdict(set)
    for one in job.of["node lost"]:
        if one["time"] >= start and one["since"] <= end:
            lost[one["run"]].add(one["node"])
    return any(len(names) >= 2 for names in lost.values())


def _redone(job):
    """Yield the tasks that ran again, but for remakes of values whose two nodes were just lost.

    Only a task that writes no log can be remade. It counts only with the same checksum, so a dated
    job can remake only what has no nonce: `one_attempt` would see any other.
    """
    since = 0  # A reading's new batches were written after the last was asked for.
    for view in job.of["ledger"] if job.is_logged else ():
        span = since - _ABSENCE_SECONDS, view["time"] + _NOTICE_SECONDS
        if not (job.plan["nonces"] == "dated" and _lost_two_nodes(job, *span)):
            yield from (task for batch in view["batches"] for task in batch["redone"])
        since = view["asked"]


def no_rerun(job):
    if job.plan["every_copy_lost"]:
        return
    if (revoked := _revoked(job)) and not job.untraced and not any(_stale(job, job.attempts)):
        yield f"{revoked} done tasks were revoked, and no attempt had read anything stale"
    done = Counter(task for _, task in _standing(job))
    done.update(_redone(job))
    if twice := sorted(task for task, count in done.items() if count > 1):
        yield f"the ledger has {len(twice)} tasks done twice: {twice[:10]}"
    if job.has_nonces:
        seen = {mark for marks in job.visible.values() for mark in marks}
        done_in = {_call(one): one["run"] for one in job.attempts if one["mark"] in seen}
        for one in job.attempts:
            if one["run"] > done_in.get(_call(one), one["run"]):
                yield f"call {_call(one)}, done in run {done_in[_call(one)]}, ran in {one['run']}"


def resume_skips(job):
    reports = [end["report"] for end in job.ended.values() if end["status"] == 0]
    views = job.of["ledger"]
    if reports and reports[0] and views and not job.plan["every_copy_lost"]:
        earlier = sum(epoch < views[-1]["epoch"] for epoch, _ in _standing(job))
        # The ledger also has the tasks that apply updates, which the report leaves out.
        if reports[0]["skipped"] < earlier - reports[0]["helper_tasks"] and not job.records_lost:
            yield f"{reports[0]['skipped']} tasks were skipped, and {earlier} had been done"
        shown = len(job.trace(before=max(job.ended))[0])
        if reports[0]["skipped"] < shown:
            yield f"{reports[0]['skipped']} tasks were skipped, and {shown} had been shown"


def ledger_only_grows(job):
    for before, after in zip(job.of["ledger"], job.of["ledger"][1:], strict=False):
        if after["id"] != before["id"] or after["unchanged"] < before["length"]:
            yield f"of {before['length']} entries, only {after['unchanged']} were there later"
    epochs = [batch["epoch"] for batch in job.batches]
    if epochs != sorted(epochs):
        yield "an earlier run appended after a later one"


def two_copies(job):
    for audit in job.of["audit"]:
        if audit["never_on_two"]:
            yield f"done, but never on two disks: {audit['never_on_two'][:3]}"
        if audit["on_none"] and not job.plan["every_copy_lost"]:
            yield f"done, and on no disk: {audit['on_none'][:3]}"


def two_copies_at_rest(job):
    for label, copies in job.copies_at_rest.items():
        if few := {number: count for number, count in copies.items() if count < 2}:
            yield f"at {label}, {len(few)} extents had under two copies: {str(few)[:200]}"


def fencing(job):
    for run, end in job.ended.items():
        if end["harm"] == "overtaken" and end["status"] == 0:
            yield f"run {run} ended well though a later run had taken over"


def bounded_window(job):
    times = defaultdict(list)
    for call in job.of["call"]:
        times[call["run"]].append(call["time"])
    times.pop(ORACLE_RUN, None)
    recorded, begun = 0, sorted(_first_attempts(job).values())
    for view in job.of["ledger"]:
        recorded += sum(len(batch["done"]) for batch in view["batches"])
        # The ledger has helper tasks too, and no more calls are done than have begun.
        done = min(recorded, bisect.bisect(begun, view["time"])) if begun else recorded
        # The last call to be logged is the one that is blocked, and one may overshoot.
        submitted = max(
            (bisect.bisect(run, view["asked"]) - 2 for run in times.values()), default=0
        )
        if (submitted - done) * _LEAST_TASK_BYTES > job.plan["window"]:
            yield f"{submitted} calls had been let in when {done} were done"


def progress(job):
    last = job.ended.get(job.records_lost.get("run"))
    refused = last is not None and is_refusal(last, "records lost")
    for run, end in job.ended.items():
        if end["status"] and not end["harm"] and not (refused and end is last):
            yield f"run {run} stopped by itself, status {end['status']}: {end['stderr'][-1500:]}"
    if not job.of["files"] and not job.of["unwatched"] and not refused:
        yield "the job never finished"


PROMISES = [
    sequential_values,
    sequential_output,
    sequential_files,
    whole_versions,
    files_in_order,
    fresh_inputs,
    one_attempt,
    no_rerun,
    resume_skips,
    ledger_only_grows,
    two_copies,
    two_copies_at_rest,
    fencing,
    bounded_window,
    progress,
]


def judge(events, *, logs_lost=False):
    """Return the violations and the counts. `logs_lost` says that machines took logs with them."""
    by_job = defaultdict(list)
    for event in events:
        by_job[event.get("job")].append(event)
    others = by_job.pop(None, [])
    violations = [Violation("recovery", "", e["text"]) for e in others if e["kind"] == "trouble"]
    counts = Counter(f"fault: {event['name']}" for event in others if event["kind"] == "fault")
    counts["faults"] = counts.total()
    counts["tasks run on tours"] = sum(e["tasks"] for e in others if e["kind"] == "leg")
    counts["twins that took over"] = sum(event["kind"] == "twin" for event in others)
    counts["backups that started"] = sum(event["kind"] == "backup" for event in others)
    counts["tours told what not to store"] = sum(event["kind"] == "unstore" for event in others)
    disks_read = Counter(event["label"] for event in others if event["kind"] == "disk read")
    for name, own in sorted(by_job.items()):
        if not any(event["kind"] == "job" for event in own):
            continue  # The driver was stopped during the oracle's run.
        job = JobHistory(own, disks_read)
        for promise in PROMISES:
            violations += [Violation(promise.__name__, name, text) for text in promise(job)][:3]
        if job.untraced and not logs_lost:
            violations.append(Violation("one_attempt", name, f"no attempt made {job.untraced[0]}"))
        counts.update(_count(job))
    rules = {"story": STORY_PROMISES, "study": STUDY_PROMISES}
    for story in (event for event in others if event["kind"] in rules):
        name = f"{story['name']} ({story['plot']})"
        for promise in rules[story["kind"]]:
            violations += [Violation(promise.__name__, name, text) for text in promise(story)][:3]
        counts.update(count_story(story))
    return violations, counts


def _call(attempt):
    return int(attempt["mark"].partition(":")[0])


def _was_adopted(job, attempt):
    """It counted, though it was still running when its run ended."""
    end = job.ended.get(attempt["run"])
    outlived = end and attempt["time"] + attempt.get("seconds", 0) > end["time"]
    is_known = job.has_nonces
    return bool(outlived and is_known and attempt["mark"] in job.visible.get(_call(attempt), ()))


def _count(job):
    reports = [end["report"] for end in job.ended.values() if end["report"]]
    return {
        "calls that ran ahead, in last runs": sum(r.get("ahead: adopted", 0) for r in reports),
        "inner calls done apart, in last runs": sum(r.get("nested: done", 0) for r in reports),
        "starts from a checkpoint": sum(
            end["stderr"].count("restarting from a checkpoint") for end in job.ended.values()
        ),
        "attempts adopted": sum(_was_adopted(job, one) for one in job.attempts),
        "tasks made again": sum(len(batch["redone"]) for batch in job.batches),
        "tasks revoked": _revoked(job),
        "glimpses": len(job.of["glimpse"]),
        "results seen early": len(_results(p for one in job.of["glimpse"] for p in one["files"])),
        "jobs": 1,
        "runs": len(job.ended),
        "syncs": sum(map(len, job.syncs.values())),
        "attempts": len(job.attempts),
        "calls attempted": len({_call(one) for one in job.attempts}),
        "calls traced": len(job.visible),
        "attempts whose log was lost": len(job.untraced),
        "tasks done": sum(len(batch["done"]) for batch in job.batches),
        "tasks skipped": sum((end["report"] or {}).get("skipped", 0) for end in job.ended.values()),
        "extents audited": sum(audit["extents"] for audit in job.of["audit"]),
        "extents audited at rest": sum(map(len, job.copies_at_rest.values())),
        "folders read again": max(0, len(job.of["files"]) - 1),
        "jobs whose records were lost": bool(job.records_lost),
        "jobs whose end was not seen": bool(job.of["unwatched"]),
    }
