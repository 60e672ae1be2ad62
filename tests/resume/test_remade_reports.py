"""An output that was never stored, and is made again, agrees with what its task had printed."""

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
    import os, sys, time, tessel

    @tessel.task
    def draw(i):
        seed = SEED
        print("member", i, seed, time.time())
        return [seed] * 2000

    @tessel.task
    def double(field):
        return field * 2

    @tessel.task
    def is_sound(field):
        return len(field) >= 2000

    fields, checks = [], []
    for i in range(1000):
        field = FIELD
        checks.append(is_sound(field))
        #EDIT fields.append(field)
    del field
    assert all(tessel.sync(checks))
    #EDIT for i in range(100, 1000, 100): print("field", i, tessel.sync(fields[i])[0])
    #EDIT sys.exit()
    sys.exit(3)
"""


@pytest.mark.parametrize("field", ["draw(i)", "double(draw(i))"])
@pytest.mark.parametrize("seed", ["os.urandom(4).hex()", "str(i)"])
def test_an_edit_asks_for_it(cluster, tmp_path, seed, field):
    source = SOURCE.replace("SEED", seed).replace("FIELD", field)
    write_files(tmp_path, {SCRIPT: source})
    assert cluster.runner.run(tmp_path).status == 3
    write_files(tmp_path, {SCRIPT: source.replace("#EDIT ", "")})
    run = cluster.runner.run(tmp_path)
    if "urandom" in seed and run.status:
        assert "it will be done anew" in run.stderr, str(run)
        run = cluster.runner.run(tmp_path)
    assert run.status == 0, str(run)
    seeds = {(words[0], words[1]): words[2] for words in map(str.split, run.stdout.splitlines())}
    for i in map(str, range(100, 1000, 100)):
        assert seeds["field", i] == seeds["member", i]


def test_a_new_task_runs_once_though_its_inputs_are_made_twice(cluster, tmp_path):
    source = SOURCE.replace("SEED", "str(i)").replace("FIELD", "draw(i)")
    # Each of three outputs is checked by a reader that ends well after the one before.
    slowly = "time.sleep({'900': 0.1, '940': 0.3, '980': 0.5}.get(field[0], 0)) or len(field)"
    source = source.replace("len(field)", slowly)
    write_files(tmp_path, {SCRIPT: source})
    assert cluster.runner.run(tmp_path).status == 3
    gather = "tessel.task(lambda *fields: os.write(2, b'<ran>'))(*fields[900::40]); sys.exit()"
    source = source.replace("#EDIT fields", "fields").replace("#EDIT sys.exit()", gather)
    write_files(tmp_path, {SCRIPT: source})
    run = cluster.runner.run(tmp_path)
    assert (run.status, run.stderr.count("<ran>")) == (0, 1), str(run)
