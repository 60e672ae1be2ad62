"""A plan skips the tests in some functions, so each of those tests needs its place in a guard."""

import ast
import inspect
import re
import textwrap
import types

import pytest

from tessel.objects.sharing.aliases import Aliases
from tessel.paths.facade import Files
from tessel.script.ambient.installed.homes import Homes
from tessel.script.calls import Caller
from tessel.script.plans import Schedule
from tessel.script.submit import Submitter
from tessel.usercode.sites import Sites
from tessel.values._guard import Guard, directory
from tessel.values.calls import PackedTask
from tests.support.scripts import NO_SCOUTS, ORACLE, assert_same, write_files

#: Each function with the number of its conditions and calls, and the one that stands in for it.
SKIPPED = [
    (Caller.call, 116, Caller._plan),
    (Homes.send, 71, Homes.keep),
    (Sites.must_wait, 16, Sites.keep),
    (PackedTask.sender, 51, PackedTask.keep),
    (Submitter._building_way, 21, Submitter._building_way),
    (Files.commit, 34, Files.commit_of_reader),
    (Aliases._note_tables, 20, Aliases._calm_guard),
]


def count_steps(function):
    nodes = ast.walk(ast.parse(textwrap.dedent(inspect.getsource(function))))
    kinds = ast.If, ast.IfExp, ast.While, ast.Call
    return sum(len(n.values) if isinstance(n, ast.BoolOp) else isinstance(n, kinds) for n in nodes)


@pytest.mark.parametrize(
    ("function", "count", "keep"), SKIPPED, ids=[each[0].__qualname__ for each in SKIPPED]
)
def test_no_step_is_added_where_a_plan_would_skip_it(function, count, keep):
    advice = f"if a planned call needs the change, tell {keep.__qualname__}; then update the count"
    assert count_steps(function) == count, advice


def test_a_guard_reads_attributes_anew():
    class Part:
        waiting, news, seen, test = (), 1, 1, None

    part, guard, inner = Part(), Guard(), Guard()
    inner.expect_empty(queue := [])
    part.test = inner
    guard.expect_false(part, "waiting")
    guard.expect_passes(part, "test")
    guard.expect_alike(part, "news", part, "seen")
    for name, bad, good in ("waiting", {1}, set()), ("test", bool, inner), ("news", 2, 1):
        setattr(part, name, bad)
        assert not guard()
        setattr(part, name, good)
        assert guard()
    assert not guard(inner, bool)
    queue.append(1)
    assert not guard()


class Slotted:
    __slots__ = ("flag",)


def make_owner(kind):
    if kind == "module":
        return types.ModuleType("owner")
    owner = Slotted() if kind == "slots" else type("Owner", (), {})()
    for number in range({"few": 3, "with a dict": 3, "many": 100}.get(kind, 0)):
        setattr(owner, f"other{number}", True)
    if kind == "with a dict":
        vars(owner)
    return owner


@pytest.mark.parametrize("kind", ["module", "slots", "few", "with a dict", "many"])
def test_a_guard_finds_an_attribute_that_has_moved(kind):
    owner, guard = make_owner(kind), Guard()
    owner.flag = False
    guard.expect_false(owner, "flag")
    for number in range(40):
        assert guard()
        del owner.flag
        with pytest.raises(AttributeError):
            guard()
        if kind != "slots":
            setattr(owner, f"new{number}", False)  # It may take the old place.
        owner.flag = [1]
        assert not guard()
        owner.flag.clear()


def test_a_guard_sees_a_change_of_class_or_of_dict():
    owner, guard = make_owner("few"), Guard()
    owner.flag = False
    guard.expect_false(owner, "flag")
    assert guard()
    type(owner).flag = property(lambda self: True)
    assert not guard()
    owner.__class__ = type("Other", (), {})
    assert guard()
    owner.__dict__ = {"a": False, "b": False, "c": False, "flag": True}
    assert not guard()


def test_a_guard_finds_an_entry_that_has_moved():
    table, guard = {"other": 1, "key": (kept := object())}, Guard()
    guard.keep_entry(table, "key")
    for number in range(40):
        del table["key"]
        table[f"new{number}" if number < 30 else number] = kept
        assert not guard()
        table["key"] = object()
        assert not guard()
        table["key"] = kept
        assert guard()


def test_guards_that_share_a_look_at_the_directory_each_judge_it(tmp_path, monkeypatch):
    before, after = Guard(), Guard()
    before.expect_directory(directory())
    monkeypatch.chdir(tmp_path)
    after.expect_directory(directory())
    assert after() and after(after) and not after(before) and not before(after)


def test_a_plan_that_never_fits_is_seldom_tried():
    schedule, tries = Schedule(), 0
    for _ in range(100_000):
        tries += schedule.plan is not None
        if schedule.is_due():
            schedule.plan = object()
    assert 8 <= tries < 1000


SCRIPT = """
import hashlib, sys
import numpy as np
import tessel
from tessel import Accumulate, ReadFile, ReadWrite, WriteFile, task
from tessel.client.link import Link
from tessel.script.calls import Caller
from tessel.values.calls import PackedTask

LIMITS, sent, entered, plain = {"most": 3.5}, [], [], Link._take_batch

def take_batch(self):
    messages = plain(self)
    sent.extend(call[1:] for each in messages for call in getattr(each, "calls", ()))
    return messages

Link._take_batch = take_batch
if WAY == "general":
    Caller._plan = lambda self, line: None
    PackedTask.light_sender = lambda *_: lambda *_: 0

@task
def begin(rate, name):
    return np.full(3, min(rate, LIMITS["most"]))

@task
def step(state: ReadWrite[np.ndarray], settings, history: WriteFile):
    state += settings["year"]
    state.tofile(history)

@task
def add(total: Accumulate[np.ndarray], history: ReadFile):
    total += np.fromfile(history)

@task
def copy(history: ReadFile, kept: WriteFile):
    np.fromfile(history).tofile(kept)

def hear(frame, event, result):
    if event == "call":
        entered.append(frame.f_code.co_qualname)

total, settings = np.zeros(3), {}
sys.setprofile(hear)
for rate in np.arange(6.0):
    state = begin(rate, name="member")
    for year in range(12):
        settings["year"] = year
        step(state, settings, "history.bin")
        add(total, "history.bin")
        copy("history.bin", f"kept{rate}-{year}.bin")
sys.setprofile(None)
print(tessel.sync(total), len(sent), hashlib.sha256(repr(sent).encode()).hexdigest())
print(entered.count("Homes.send"))
"""


def test_plans_send_the_very_calls_that_the_general_way_does(cluster, tmp_path):
    """Or else a resumed run, whose plans may fit at other times, would not know them."""
    printed = []
    for way in "general", "planned":
        write_files(tmp_path, {"script.py": f"WAY = {way!r}{SCRIPT}"})
        for file in tmp_path.glob("*.bin"):
            file.unlink()
        outcome = cluster.runner.run(tmp_path)
        assert outcome.status == 0, str(outcome)
        calls, unplanned = outcome.stdout.splitlines()
        assert (int(unplanned) < 75) == (way == "planned"), unplanned
        printed.append(calls)
    assert printed[0] == printed[1] and int(printed[0].split()[-2]) > 220


MISSES = """
import os, re, sys
from pathlib import Path
from tessel import ReadFile, ReadWriteDir, ReadWriteFile, WriteFile, barrier, task

def watch():
    from tessel.client.link import Link
    from tessel.paths.repeats import SitesPaths
    from tessel.script.calls import Caller

    take_batch, describe = Link._take_batch, SitesPaths.describe_for_plan

    def note_batch(self):
        messages = take_batch(self)
        sent.extend(call[1:] for each in messages for call in getattr(each, "calls", ()))
        return messages

    def describe_and_miss(*args):
        describe(*args)
        missed.append(True)

    Link._take_batch, SitesPaths.describe_for_plan = note_batch, describe_and_miss
    if WAY == "general":
        Caller._plan = lambda self, line: None

sent, missed = [], []
if WAY != "oracle":
    watch()

@task
def in_folder(year, folder: ReadWriteDir):
    Path(folder, "state").write_text(Path(folder, "state").read_text() + str(year))

@task
def update(year, path: ReadWriteFile):
    Path(path).write_text(Path(path).read_text() + str(year))

@task
def write(year, path: WriteFile):
    Path(path).write_text(str(year))

@task
def rewrite(year, new: WriteFile, old: ReadFile):
    Path(new).write_text(Path(old).read_text() + str(year))

members = [f"m{number}" for number in range(6)]
names = "run/state", "updated", "linked", "held", "both"
files = [f"{m}/{name}" for m in members for name in names]
for name in files:
    os.makedirs(os.path.dirname(name), exist_ok=True)
    Path(name).write_text("begun")
for m in members:
    os.link(f"{m}/linked", f"{m}/twin")
held = [open(f"{m}/held") for m in members]
for year in range(3):
    for m in members:
        in_folder(year, f"{m}/run")
    for m in members:
        update(year, f"{m}/updated")
    for m in members:
        write(year, f"{m}/linked")
    for m in members:
        write(year, f"{m}/held")
    for m in members:
        rewrite(year, f"{m}/both", f"{m}/both")
    barrier()
    for m, file in zip(members, held):
        file.seek(0)
        print(file.read(), Path(m, "twin").read_text())
    for name in files:
        with open(name, "a") as file:
            file.write("edited")
marks = "".join(re.findall("<replacing (.)>", repr(sent)))
print(f"misses {len(missed)} marks {marks}", file=sys.stderr)
"""


def test_a_call_whose_plan_misses_still_knows_that_it_replaces_an_output(cluster, tmp_path):
    """Its paths are then described twice. A scout and the script would otherwise disagree."""
    outcomes = []
    for way in "oracle", "general", "planned":
        write_files(tmp_path, {"script.py": f"WAY = {way!r}{MISSES}"})
        (folder := tmp_path / way).mkdir()
        runner = ORACLE if way == "oracle" else cluster.runner
        outcomes.append(runner.run(folder, "../script.py", env=NO_SCOUTS))
        assert outcomes[-1].status == 0, str(outcomes[-1])
        assert_same(outcomes[0], outcomes[-1])
    general, planned = (re.search("misses (.*) marks (.*)", each.stderr) for each in outcomes[1:])
    assert int(general[1]) == 0 and int(planned[1]) > 30
    assert [int(digit) & 1 for digit in general[2]] == [0] * 30 + [1] * 60
    assert planned[2] == general[2]
