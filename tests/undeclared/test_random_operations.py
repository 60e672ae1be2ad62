"""Tasks do random things to a few files, links and folders, with and without the script's disk.

Set TESSEL_TEST_SEEDS=FIRST:END to try others.
"""

import os
import random

import pytest

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle
from tests.undeclared.test_separate_disks import check_apart

SEEDS = range(*map(int, os.environ.get("TESSEL_TEST_SEEDS", "0:6").split(":")))
PRELUDE = """
import glob, os, shutil, time
from pathlib import Path
from tessel import *

@task
def run(number, seconds, steps, *earlier):
    time.sleep(seconds)
    for step in steps:
        try:
            print(number, step, eval(step, {"glob": glob, "os": os, "shutil": shutil}))
        except OSError as error:
            print(number, step, type(error).__name__)

os.symlink("a", "w/c"), os.chmod("w/a", 0o600), os.chmod("w/d", 0o750)
r = []
"""
ENDING = """
barrier()
print(sorted((str(path), path.lstat().st_mode) for path in Path("w").rglob("*")))
"""
NAMES = ["w/a", "w/b", "w/c", "w/d", "w/e", "w/d/a", "w/d/b", "w/e/a", "w/b/a"]
STEPS = [
    "open({0!r}).read()",
    "os.path.isdir({0!r})",
    "os.lstat({0!r}).st_mode",
    "shutil.copy({0!r}, {1!r})",
    "sorted(os.listdir({0!r}))",
    "sorted(glob.glob('w/*/a*'))",
    "open({0!r}, 'w').write('{2}')",
    "open({0!r}, 'a').write('{2}')",
    "open({0!r}, 'x').write('{2}')",
    "open({0!r}, 'r+').write('{2}')",
    "os.remove({0!r})",
    "os.rename({0!r}, {1!r})",
    "os.rename({1!r}, {0!r})",
    "os.mkdir({0!r}, 0o700)",
    "os.makedirs({0!r}, exist_ok=True)",
    "os.rmdir({0!r})",
    "shutil.rmtree({0!r})",
    "os.symlink(os.path.basename({1!r}), {0!r})",
    "os.chmod({0!r}, 0o710)",
]


def make_files(seed):
    draw, lines = random.Random(seed), []
    for number in range(12):
        steps = [
            draw.choice(STEPS).format(*draw.sample(NAMES, 2), number)
            for _ in range(draw.randrange(1, 5))
        ]
        earlier = "".join(f", r[{n}]" for n in range(number) if draw.random() < 1 / number)
        lines.append(f"r.append(run({number}, {draw.choice([0, 0, 0.05])}, {steps}{earlier}))")
    return {SCRIPT: PRELUDE + "\n".join(lines) + ENDING, "w/a": "first", "w/d/b": "first"}


@pytest.mark.parametrize("seed", SEEDS)
def test_on_the_scripts_disk(seed, cluster, tmp_path):
    assert_same(*run_with_oracle(cluster.runner, tmp_path, make_files(seed)))


@pytest.mark.parametrize("seed", SEEDS)
def test_apart(seed, cluster, tmp_path):
    check_apart(make_files(seed), cluster, tmp_path, has_empty_folder=seed % 2)
