"""Tasks' look-ups in a `defaultdict`: random programs, and how often calls run."""

import random
import textwrap

import pytest

from tests.support.cases import with_imports
from tests.support.scripts import SCRIPT, assert_same, run_with_oracle, write_files

TASKS = """
def new():
    return [collections.defaultdict(int, a=1)]
make = task(new)
look = task(lambda box, key: box[0][key])
ask = task(lambda box, key: box[0].get(key))
names = task(lambda box: list(box[0]))
@task
def bump(box: ReadWrite[list], key):
    box[0][key] += 1
@task
def prune(box: ReadWrite[list], key):
    box[0].pop(key, None)
"""
STEPS = [
    *["found.append(look(box, {}))"] * 5,
    *("found.append(ask(box, {}))", "found.append(names(box))", "bump(box, {})", "prune(box, {})"),
    *("box[0][{}] += 1", "box[0].pop({}, None)", "found.append({} in box[0])", "sync(found)"),
]


@pytest.mark.parametrize("seed", range(3))
def test_random_programs_match_the_oracle(seed, cluster, tmp_path):
    draw, lines = random.Random(seed).choice, []
    for _ in range(12):
        lines.append(f"box, found = {draw(['new()', 'make()', 'put(new())'])}, []")
        lines += [draw(STEPS).format(repr(draw("abcdefg"))) for _ in range(12)]
        lines.append("print(box[0], found)")
    script = with_imports(TASKS + "\n".join(lines))
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: script}))


def test_only_a_call_that_needs_the_keys_runs_again_and_a_resume_skips_all(cluster, tmp_path):
    source = """
        @dataclasses.dataclass
        class Config:
            table: dict
            member: int = 0
        @task
        def look(config):
            print("<look>", file=sys.stderr)
            return config.table[config.member]
        @task
        def count(config):
            print("<count>", file=sys.stderr)
            return len(config.table)
        config = Config(collections.defaultdict(float))
        found = [look(dataclasses.replace(config, member=member)) for member in range(8)]
        print(sync(count(config)), len(config.table))
        raise NameError
    """
    write_files(tmp_path, {SCRIPT: with_imports(textwrap.dedent(source))})
    runs = [cluster.runner.run(tmp_path) for _ in range(2)]
    seen = [(run.stdout, run.stderr.count("<look>"), run.stderr.count("<count>")) for run in runs]
    assert seen == [("8 8\n", 8, 2), ("8 8\n", 0, 0)], str(runs[-1])
