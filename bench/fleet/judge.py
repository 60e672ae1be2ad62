"""Figures from the times at which tasks say they ran."""

import json
from pathlib import Path

import numpy as np

_RAMP_SECONDS = 10  # A user's share is judged from this long after their first call.
_TAIL = 0.9  # and until this much of their work is done: the rest may be too narrow to fill it.


def judge_one(run, slots):
    ideal = run["task_seconds"] / min(slots, run["width"])
    wall = run["synced"] - run["called"]
    return {
        "tasks": run["tasks"],
        "share_of_ideal_pct": round(100 * ideal / wall, 1),
        "tasks_per_s": round(run["tasks"] / wall),
        "wall_s": round(wall, 1),
        "launch_s": round(run["called"] - run["launched"], 1),
        "first_task_s": round(run["first_start"] - run["called"], 2),
        "submit_s": round(run["last_call"] - run["called"], 1),
        "last_sync_s": round(run["synced"] - run["last_end"], 1),
        "master_mb": run["master_peak_mb"],
        "script_and_master_mb": run["master_peak_bytes"] // 10**6,
        "busy_pct": _course(np.array(run["busy"]) / slots),
    }


def judge_crowd(out, slots):
    users = {path.stem: json.loads(path.read_text()) for path in Path(out).glob("*.json")}
    origin = min(int(run["launched"]) for run in users.values())
    span = max(int(run["synced"]) for run in users.values()) - origin + 2
    busy, wanted = np.zeros((2, len(users), span))
    judged = np.zeros(busy.shape, bool)
    for row, run in enumerate(users.values()):
        first = int(run["first_start"]) - origin
        busy[row, first : first + len(run["busy"])] = run["busy"]
        last = np.searchsorted(busy[row].cumsum(), _TAIL * busy[row].sum())
        judged[row, int(min(run["called"], run["first_start"])) - origin + _RAMP_SECONDS : last] = 1
        wanted[row] = np.where(judged[row], run["width"], busy[row])
    fair = np.column_stack([_max_min(column, slots) for column in wanted.T])
    shares = [
        got[when].sum() / due[when].sum()
        for got, due, when in zip(busy, fair, judged, strict=True)
        if when.any()
    ]
    contended = wanted.sum(axis=0) >= slots
    figures = {
        "users": len(users),
        "tasks": sum(run["tasks"] for run in users.values()),
        "wall_s": span - 2,
        "contended_s": int(contended.sum()),
        "busy_pct": round(100 * busy.sum(axis=0)[contended].mean() / slots, 1),
        "pct_of_fair_share": sorted(round(100 * share) for share in shares),
        "busy_overall_pct": round(100 * busy.sum() / slots / (span - 2), 1),
        "restarts": sum(run.get("restarts", 0) for run in users.values()),
        "course_pct": _course(busy.sum(axis=0) / slots),
    }
    if late := users.get("latecomer"):
        figures["latecomer_first_task_s"] = round(late["first_start"] - late["called"], 2)
        figures["latecomer_launch_s"] = round(late["called"] - late["launched"], 2)
    return figures


def judge_study(run, ideal, slots, watch):
    """The time is the whole command's, with Python's start and the publishing of files."""
    wall = run["synced"] - run["launched"]
    return {
        "tasks": run["tasks"],
        "helper_tasks": run["helper_tasks"],
        "share_of_achievable_pct": round(100 * ideal / wall, 1),
        "wall_s": round(wall, 1),
        "ideal_s": round(ideal, 1),
        "submit_s": round(run["submit_seconds"], 1),
        "after_last_step_s": round(run["synced"] - run["last_end"], 1),
        "script_and_master_mb": run["master_peak_bytes"] // 10**6,
        "sent_gb": round(watch.sent / 1e9, 2),
        "stored_peak_gb": round(run["stored_peak_bytes"] / 1e9, 2),
        "restarts": run["restarts"],
        "busy_pct": _course(np.array(run["busy"]) / slots),
    }


def judge_machines(machines, starts, ends):
    """Say when half of the machines, 90% and all had begun a step, and had ended their last."""
    own = [machines == machine for machine in np.unique(machines)]
    phases = {
        "first_step_s": [starts[steps].min() for steps in own],
        "last_step_s": [ends[steps].max() for steps in own],
    }
    return {name: np.percentile(at, [50, 90, 100]).round(1).tolist() for name, at in phases.items()}


def _max_min(wants, total):
    for taken, want in enumerate(np.sort(wants)):
        if want >= (level := total / (len(wants) - taken)):
            return np.minimum(wants, level)
        total -= want
    return wants


def _course(shares, points=40):
    return [round(100 * part.mean()) for part in np.array_split(shares, min(points, len(shares)))]
