"""Random edits of a script and its folder between runs.

Every value is a digest of all that it came from, and each task notes its own. So the line-by-line
twin says exactly which calls are new. REUSE_SEEDS=100 tries more days.
"""

import os
import random
import shutil

import pytest

from tests.support.scripts import SCRIPT

TASKS = """
import hashlib, os, subprocess, tempfile
import numpy as np
from control import ran
from tessel import *

def mix(name, *parts):
    ran(digest := name + ":" + hashlib.md5(repr(parts).encode()).hexdigest()[:8])
    return digest

def put(path, text):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, "w") as file:
        file.write(text)

@task
def extra(number):
    return mix("extra", number)

@task
def build(source: ReadFile, program: WriteFile):
    put(program, "#!/bin/sh\\necho " + mix("build", {build}, open(source).read()))
    os.chmod(program, 0o755)

@task
def start(member, parameter, forcing: ReadFile):
    return [mix("start", {start}, member, parameter, open(forcing).read())]

@task
def step(state: ReadWrite[list], program: ReadFile, history: WriteFile):
    name = "step" + os.path.basename(history)
    state.append(mix(name, {step}, state, subprocess.check_output([program])))
    print("stepped to", state[-1])
    put(history, state[-1] * 200)

@task
def add(total: Accumulate[np.ndarray], history: ReadFile):
    total += int(mix("add" + os.path.basename(history), {add}, open(history).read())[-8:], 16) / 7

@task
def pack(state, folder: WriteDir):
    put(f"{{folder}}/{{len(state)}}", mix("pack", {pack}, state))

@task
def survey(folder: ReadDir):
    names = sorted(os.listdir(folder))
    return mix("survey", [open(f"{{folder}}/{{name}}").read() for name in names])

@task
def note(log: ReadWriteFile, value):
    with open(log, "a+") as file:
        file.seek(0)
        file.write(mix("note", file.read(), value) + "\\n")

for number in {extras}:
    print(extra(number))
build("model.src", "./model")
total = np.zeros(2)
for member, (parameter, years) in {members}.items():
    state = start(member, parameter, "forcing.txt")
    with tempfile.TemporaryDirectory() as temporary:
        for year in range(years):
            history = [f"out/{{member}}/{{year}}", scratch("h"), f"{{temporary}}/t"][member % 3]
            step(state, "./model", history)
            add(total, history)
    pack(state, f"packs/{{member}}")
    print(member, survey(f"packs/{{member}}"))
note("log.txt", sync(total).tolist())
with open("own.txt", "a") as file:
    print({title!r}, total.tolist(), file=file)
"""
CODES = "build", "start", "step", "add", "pack"


def edit(day, plan, rng):
    """Values are few, so that edits are often undone."""
    members, kind = plan["members"], rng.choice(EDITS)
    member = rng.choice(list(members))
    if kind == "title":
        plan["title"] += "!"
    elif kind == "code":
        plan[rng.choice(CODES)] ^= 1
    elif kind == "extras":
        plan["extras"] = rng.sample(range(4), rng.randrange(4))
    elif kind == "member":
        members[rng.randrange(7)] = [0, 2]
    elif kind == "order":
        plan["members"] = dict(rng.sample(list(members.items()), max(2, len(members) - 1)))
    elif kind == "parameter":
        members[member][0] ^= 1
    elif kind == "years":
        members[member][1] = rng.randint(1, 3)
    elif kind == "input":
        day.write({rng.choice(["forcing.txt", "model.src"]): rng.choice("ab")})
    elif kind == "output":
        day.write({rng.choice([f"packs/{member}/mine", "out/0/0", "log.txt"]): "by hand"})
    else:
        name = rng.choice(["model", "log.txt", "out", "out/0/0", "packs", f"packs/{member}"])
        for path in (folder / name for folder in day.folders):
            shutil.rmtree(path) if path.is_dir() else path.unlink(missing_ok=True)
    return kind


EDITS = "title code extras member order parameter years input output removal".split()  # noqa: SIM905


@pytest.mark.parametrize("seed", range(int(os.environ.get("REUSE_SEEDS", 3))))
def test_only_new_calls_run_and_the_result_is_the_sequential_one(day, seed):
    rng, seen = random.Random(seed), set()
    plan = dict.fromkeys(CODES, 0) | {"title": "mean", "extras": []}
    plan["members"] = {member: [0, 2] for member in range(3)}
    day = day({"forcing.txt": "a", "model.src": "a"})
    kinds, last = [], set()
    for _ in range(7):
        day.write({SCRIPT: TASKS.format(**plan)})
        ran, called = set(day.run()), set(day.called)
        assert called - seen <= ran <= called, kinds
        # A call may run again if it does not find at its outputs what it found or left there.
        if {"removal", "output"}.isdisjoint(kinds):
            again = {call.partition(":")[0] for call in ran & seen} - {"pack", "survey"}
            # The nth temporary folder of a line keeps its name, whichever member has it now.
            assert again <= ({"stept", "addt"} if "order" in kinds else set()), (kinds, day.said)
            assert "order" in kinds or not ran & last, (kinds, day.said)
        seen, last = seen | called, called
        kinds += [edit(day, plan, rng) for _ in range(rng.randrange(3))]
