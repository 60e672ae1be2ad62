"""The short promise check, and proof that its judge notices a history that breaks a promise."""

import copy
import re
import sys
from pathlib import Path

import pytest

from tests.cluster.get_etcd import get_etcd
from tests.promises.drives import can_cut_power
from tests.promises.faults.scripts import stop_script
from tests.promises.history import History, read_events
from tests.promises.jobs import Job, Load
from tests.promises.judge import PROMISES, judge
from tests.promises.ledgers import note_holdings
from tests.promises.network import can_isolate
from tests.support.commands import Command, wait_until

SMALL = "--users 2 --calls 250 --nodes 3 --slots 2 --longest 2 --gap 1"
NODE_FAULTS = "kill_worker kill_template kill_node pause_node wipe_node old_node_disk corrupt_node"
OTHER_FAULTS = (
    "kill_master strike_during_long_task move_script overtake_script wipe_head pause_head"
)
NETWORK_FAULTS = (
    "partition one_way_partition cut_node_from_peers fill_disks reset_connections"
    " change_home_in_partition"
)
RERUN_FAULTS = {
    "edits": "insert_call turn_stage_off change_argument collect_at_other_times",
    "places": "log_in_again change_variable use_two_folders reuse_finished_job",
    "lone head": "old_lone_head_disk wipe_lone_head lose_records_under_load",
    "ends": "interrupt_at_end kill_at_end interrupt_embedded_at_end kill_embedded_at_end",
    "studies": "fail_study stop_study",
    "trials": "harm_telling_trial harm_idle_trial",
}
LOCAL_FAULTS = "kill_worker kill_node pause_node kill_script kill_master move_script"
LIMIT_FAULTS = "limit_open_files flip_bit_in_marks limit_store_size flood_standard_error"
POWER_FAULTS = "cut_script_power cut_all_power lose_script_machine"


def test_the_promises_hold_while_nodes_fail(tmp_path):
    check(tmp_path, NODE_FAULTS, "--heads", 1)


def test_the_promises_hold_while_scripts_heads_and_links_fail(tmp_path):
    if get_etcd() is None:
        pytest.skip("etcd is not installed, and could not be fetched")
    check(tmp_path, f"{OTHER_FAULTS} {NETWORK_FAULTS}", "--heads", 3)


def test_the_promises_hold_with_undeclared_files_and_local_disks(tmp_path):
    check(tmp_path, LOCAL_FAULTS, "--heads", 1, "--undeclared", "--local")


@pytest.mark.parametrize("kind", RERUN_FAULTS)
def test_the_promises_hold_over_second_runs(kind, tmp_path):
    check(tmp_path, RERUN_FAULTS[kind], "--heads", 1, "--users", 1)


def test_the_promises_hold_at_the_limits_and_with_damaged_marks(tmp_path):
    check(tmp_path, LIMIT_FAULTS, "--heads", 1, "--users", 1)


def test_the_promises_hold_through_losses_of_power(tmp_path):
    if not (can_isolate() and can_cut_power(tmp_path / "probe")):
        pytest.skip("this user cannot mount an ext4 image")
    check(tmp_path, POWER_FAULTS, "--heads", 1, "--power", "ext4", "--lanes", 1, "--gap", 2)


def check(folder, faults, *options):
    words = [sys.executable, "-m", "tests.promises", *SMALL.split(), *options, "--folder", folder]
    words += ["--faults", len(faults.split()), "--only", *faults.split()]
    with Command(words, folder=Path(__file__).parents[2]) as check:
        try:
            assert check.wait(500) == 0, str(check)
        finally:
            check.process.terminate()  # Unlike a kill, this lets it stop its cluster.
            check.wait()


@pytest.fixture(scope="module")
def events(cluster, tmp_path_factory):
    """The true history of a job whose first run was killed after its last task."""
    folder = tmp_path_factory.mktemp("honest")
    history = History(folder / "history")
    load = Load(cluster.folder, folder / "work", history, seed=1, calls=150)
    job = Job(load, load.plan(seed=1, nonces="random", window=8_000, bulk=1))
    job.start()
    job.run.wait_for("gate")
    disks = [node["data_dir"] for node in cluster.status()["nodes"]]
    wait_until(lambda: job.ledger.audit(disks, []), "an audit")
    job.run.glimpse()
    stop_script(job)
    for disk in disks:
        assert note_holdings(load.heads, history, "rest", disk)
    job.drive()
    load.close()
    return read_events(history.folder)


def last(events, kind, **fields):
    return [e for e in events if e["kind"] == kind and fields.items() <= e.items()][-1]


def other_nonce(text):
    return re.sub(r"~\w{12}", "~" + "0" * 12, text, count=1)


def edit(kind, field, change, **fields):
    def doctor(events):
        event = last(events, kind, **fields)
        event[field] = change(event[field])

    return doctor


def edit_journal(change):
    return edit(
        "files", "files", lambda files: files | {"journal.txt": change(files["journal.txt"])}
    )


def mix_attempts(events):
    """A visible task read another attempt of its input than the script saw."""
    first = next(e for e in events if e["kind"] == "sync" and e["run"] == 1)["text"].split()[1]
    twin = last(events, "attempt", mark=first) | {"mark": other_nonce(first)}
    events.append(twin)
    reader = last(events, "files")["files"]["journal.txt"].split()[-1]
    last(events, "attempt", mark=reader)["inputs"].append(twin["mark"])


def run_done_task_again(events):
    mark = last(events, "files")["files"]["journal.txt"].split()[-1]
    events.append(last(events, "attempt", mark=mark) | {"run": 2, "mark": other_nonce(mark)})


def add_batch(**fields):
    batch = {"epoch": 2, "done": [], "redone": []} | fields
    return edit("ledger", "batches", lambda batches: [*batches, batch])


def submit_everything_at_once(events):
    for event in events:
        if event["kind"] == "call":
            event["time"] = 0
    events.insert(0, last(events, "ledger") | {"length": 0, "batches": []})


def empty_all_disks_but_one(events):
    for event in [event for event in events if event["kind"] == "holdings"][1:]:
        event["held"] = []


def after_lost_records(doctor):
    def both(events):
        job = last(events, "job")["job"]
        events.append({"kind": "records lost", "job": job, "run": 2})
        doctor(events)

    return both


def stop_last_run(stderr):
    def doctor(events):
        last(events, "ended").update(status=1, stderr=stderr)
        events.remove(last(events, "files"))

    return doctor


def edit_glimpse(change):
    return edit("glimpse", "files", change, run=1)


def glimpse_after_a_power_cut(change):
    def doctor(events):
        seen = last(events, "glimpse", run=1)
        events.append({"kind": "power cut", "job": seen["job"], "time": seen["time"]})
        events.append(seen | {"run": 2, "time": seen["time"] + 1, "files": change(seen["files"])})

    return doctor


def with_a_torn_file(files):
    return files | {"out0.bin": "torn"}


def without_first_result(files):
    first = min((path for path in files if path.startswith("result")), key=lambda p: (len(p), p))
    return {path: text for path, text in files.items() if path != first}


def revoke_with_no_cause(events):
    last(events, "job")["undeclared"] = 4
    add_batch(fingerprints=[], revoked=[1])(events)


def hide_skips_among_helpers(report):
    return report | {"skipped": 1, "helper_tasks": 10**6}


def submit_among_helpers(events):
    """No call has begun, and the ledger has any number of other tasks."""
    for event in events:
        event["time"] = {"call": 0, "attempt": 2**40}.get(event["kind"], event["time"])


REDRAW = edit("sync", "text", other_nonce, run=2)
SKIP_NOTHING = edit("ended", "report", lambda report: report | {"skipped": 0})
UPDATE_TWICE = edit_journal(lambda text: text + text.splitlines(True)[-1])
DOCTORS = {
    "stale value": ("sequential_values", edit("sync", "text", lambda t: t.replace(":", ":0"))),
    "lost line": ("sequential_output", edit("ended", "stdout", lambda t: t.partition("\n")[2])),
    "line printed twice": ("sequential_output", edit("ended", "stdout", lambda t: t + t[-20:])),
    "double effect": ("sequential_files", UPDATE_TWICE),
    "stray file": ("sequential_files", edit("files", "files", lambda f: f | {"half.bin": "torn"})),
    "torn file": ("whole_versions", edit_glimpse(with_a_torn_file)),
    "torn in a resumed run": ("whole_versions", glimpse_after_a_power_cut(with_a_torn_file)),
    "gap in a resumed run": ("files_in_order", glimpse_after_a_power_cut(without_first_result)),
    "file of no turn": ("whole_versions", edit_glimpse(lambda f: f | {"journal.txt": ""})),
    "file ahead of a file": ("files_in_order", edit_glimpse(without_first_result)),
    "file ahead of a task": ("files_in_order", edit("glimpse", "by", lambda _: 0, run=1)),
    "file of a lost attempt": (
        "one_attempt",
        edit_glimpse(lambda files: {path: other_nonce(text) for path, text in files.items()}),
    ),
    "stale input": ("fresh_inputs", edit("attempt", "mark", lambda t: f"1{t}", run=1)),
    "mixed attempts": ("one_attempt", mix_attempts),
    "resume differs": ("one_attempt", REDRAW),
    "empty head, other values": ("one_attempt", after_lost_records(mix_attempts)),
    "empty head, done task runs again": ("no_rerun", after_lost_records(run_done_task_again)),
    "empty head, nothing skipped": ("resume_skips", after_lost_records(SKIP_NOTHING)),
    "empty head, another refusal": ("progress", after_lost_records(stop_last_run("tessel: no"))),
    "empty head, double effect": ("sequential_files", after_lost_records(UPDATE_TWICE)),
    "empty head, crash": ("progress", after_lost_records(stop_last_run("KeyError"))),
    "refusal with no cause": ("progress", stop_last_run("tessel: no")),
    "invented value": ("one_attempt", edit_journal(other_nonce)),
    "done task runs again": ("no_rerun", run_done_task_again),
    "done twice": ("no_rerun", add_batch(done=[1])),
    "needless lineage": ("no_rerun", add_batch(redone=[1])),
    "nothing skipped": ("resume_skips", SKIP_NOTHING),
    "needless revocation": ("no_rerun", revoke_with_no_cause),
    "only helpers skipped": ("resume_skips", edit("ended", "report", hide_skips_among_helpers)),
    "only helpers done": ("bounded_window", submit_among_helpers),
    "rollback": ("ledger_only_grows", edit("ledger", "unchanged", lambda _: 0)),
    "old master appends": ("ledger_only_grows", add_batch(epoch=0)),
    "done at one copy": ("two_copies", edit("audit", "never_on_two", lambda _: ["an extent"])),
    "early free": ("two_copies", edit("audit", "on_none", lambda _: ["an extent"])),
    "not synced": ("two_copies_at_rest", empty_all_disks_but_one),
    "old script finishes": ("fencing", edit("ended", "harm", lambda _: "overtaken")),
    "no throttle": ("bounded_window", submit_everything_at_once),
    "needless stop": ("progress", edit("ended", "harm", lambda _: "", run=1)),
    "hang": ("progress", lambda events: events.remove(last(events, "files"))),
}


def test_an_honest_history_passes(events):
    violations, counts = judge(events)
    assert violations == []
    assert counts["tasks skipped"] >= 150
    assert counts["extents audited"] > 0
    assert counts["extents audited at rest"] > 0


def test_a_job_whose_records_are_lost_may_be_refused(events):
    doctored = copy.deepcopy(events)
    after_lost_records(stop_last_run("tessel: the heads have lost records"))(doctored)
    assert judge(doctored)[0] == []


REMAKES = {  # The nonces, and each loss's run, node and seconds after the remake.
    "excused": ("dated", [(1, "a", -3), (1, "b", -2)]),
    "logged tasks": ("random", [(1, "a", -3), (1, "b", -2)]),
    "one node twice": ("dated", [(1, "a", -3), (1, "a", -2)]),
    "two runs": ("dated", [(1, "a", -3), (2, "b", -2)]),
    "long before": ("dated", [(1, "a", -100), (1, "b", -2)]),
    "afterwards": ("dated", [(1, "a", -3), (1, "b", 20)]),
}


@pytest.mark.parametrize("case", REMAKES)
def test_a_remake_needs_two_nodes_just_lost_and_tasks_with_no_log(case, events):
    nonces, losses = REMAKES[case]
    doctored = copy.deepcopy([event for event in events if event["kind"] != "node lost"])
    view = last(doctored, "ledger")
    doctored.append(view | {"asked": view["time"], "unchanged": view["length"], "batches": []})
    doctored.append(dict(doctored[-1]))
    add_batch(redone=[1])(doctored)
    edit("job", "nonces", lambda _: nonces)(doctored)
    for run, node, seconds in losses:
        times = dict.fromkeys(["since", "time"], view["time"] + seconds)
        doctored.append({"kind": "node lost", "job": view["job"], "run": run, "node": node} | times)
    broken = {each.promise for each in judge(doctored)[0]}
    assert ("no_rerun" not in broken) == (case == "excused")


@pytest.mark.parametrize("name", DOCTORS)
def test_a_doctored_history_is_caught(name, events):
    promise, doctor = DOCTORS[name]
    doctored = copy.deepcopy(events)
    doctor(doctored)
    assert promise in {violation.promise for violation in judge(doctored)[0]}


def test_every_rule_has_a_doctored_history():
    assert {promise for promise, _ in DOCTORS.values()} == {rule.__name__ for rule in PROMISES}
