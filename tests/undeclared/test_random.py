"""Random scripts that use a few paths in every way. None may be silently wrong.

Set TESSEL_TEST_SEEDS=FIRST:END to try others.
"""

import os
import random

import pytest

from tests.resume.jobs import Job
from tests.support.cases import lines_named
from tests.support.scripts import SCRIPT, assert_same

SEEDS = range(*map(int, os.environ.get("TESSEL_TEST_SEEDS", "0:12").split(":")))
# Of the first 12 seeds, four race. Only these may be refused.
REFUSED = {2, 8, 11}
PRELUDE = """
import os, shutil, time
from pathlib import Path
from control import pause
from tessel import *

def do(verb, name, other, text):
    try:
        match verb:
            case "read":
                return Path(name).read_text()[-40:]
            case "test":
                return os.path.exists(name)
            case "list":
                return sorted(n for n in os.listdir(os.path.dirname(name)) if n[0] != ".")
            case "write":
                Path(name).write_text(text)
            case "large":
                Path(name).write_text(text * 30_000)
            case "append":
                with open(name, "a") as file:
                    file.write(text)
            case "remove":
                os.remove(name)
            case "rename":
                os.replace(name, other)
            case "make":
                os.makedirs(os.path.dirname(name), exist_ok=True)
            case "clear":
                shutil.rmtree("d/e")
    except FileNotFoundError:
        return "missing"

@task
def run(number, seconds, steps, *earlier):
    time.sleep(seconds)
    found = [number, len(repr(earlier))]
    for step in steps:
        found.append(do(*step, f"<{number} {len(repr(found))}>"))
    print(found)
    return found

@task
def save(value, path: WriteFile):
    Path(path).write_text(repr(value))

r = []
"""
NAMES = ["d/a", "d/b", "d/c", "d/e/a", "d/e/b"]
LOOKS, CHANGES = ["read"] * 3 + ["test", "list"], ["write"] * 3 + ["append", "remove", "rename"]


def make_script(seed):
    """Return it, and whether it may be refused: only if the script races with tasks' writes."""
    draw, lines = random.Random(seed), []
    tasks_write, script_uses = seed % 3 != 0, seed % 3 != 1
    changes = [*CHANGES, "make", "clear", "large"]

    def step(verbs, names=NAMES):
        return draw.choice(verbs), draw.choice(names), draw.choice(NAMES)

    for number in range(count := draw.randrange(8, 30)):
        steps = [step(LOOKS + changes * tasks_write) for _ in range(draw.randrange(3))]
        steps += [step(LOOKS, ["d/saved"])] * (draw.random() < 0.15)
        earlier = "".join(f", r[{n}]" for n in range(number) if draw.random() < 1 / number)
        lines.append(
            f"r.append(run({number}, {draw.choice([0, 0, 0.02, 0.08])}, {steps}{earlier}))"
        )
        if draw.random() < 0.1:
            lines.append(f"save(r[{draw.randrange(number + 1)}], 'd/saved')")
        if draw.random() < 0.1:
            lines.append(f"sync(r[{draw.randrange(number + 1)}])")
        if draw.random() < 0.3:
            lines += ["barrier()"] * (not script_uses)
            lines.append(f"print(do(*{step(LOOKS + changes)}, 's{number}'))")
        if number == count * 2 // 3:
            lines += [f"sync(r[{draw.randrange(number + 1)}])", "pause()"]
    return PRELUDE + "\n".join(lines) + "\n", tasks_write and script_uses


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.usefixtures("one_go")
def test_right_or_refused(seed, cluster, tmp_path):
    script, may_stop = make_script(seed)
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "d/a": "first", "d/e/b": "first"})
    outcome, _ = job.run()
    expected = job.expected()
    if may_stop and outcome.status and (seed in REFUSED or seed >= 12):
        assert "without declaring it" in outcome.stderr and lines_named(outcome.stderr)
        assert expected.stdout.startswith(outcome.stdout)
        waiting = script.replace("\nprint(do(", "\nbarrier()\nprint(do(")  # What the error advises.
        Job(tmp_path / "mended", cluster.runner, job.files | {SCRIPT: waiting}).finish()
    else:
        assert_same(expected, outcome)


@pytest.mark.parametrize("seed", SEEDS)
def test_right_after_a_kill(seed, cluster, tmp_path):
    script, _ = make_script(3 * seed + 1)
    job = Job(tmp_path, cluster.runner, {SCRIPT: script, "d/a": "first", "d/e/b": "first"})
    job.stop_part_way()
    job.finish()
