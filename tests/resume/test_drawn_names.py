"""After an edit, a task's part with a random name is not doubled, and a hashed one returns."""

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import hashlib, os, sys, tessel, uuid
from pathlib import Path

@tessel.task
def save(folder: {mode}):
    Path(folder, {name}).write_text("{number}")

os.mkdir("set")
save("set")
tessel.barrier()
sys.exit({number})
"""
HASH = 'hashlib.md5(b"{number}").hexdigest()'


@pytest.mark.parametrize("mode", ["tessel.ReadWriteDir", "str"])
@pytest.mark.parametrize(("name", "left"), [("uuid.uuid4().hex", ["0"]), (HASH, ["0", "1"])])
def test_only_a_drawn_name_stands_in(cluster, tmp_path, mode, name, left):
    for number in 1, 0:
        script = SOURCE.format(mode=mode, name=name.format(number=number), number=number)
        write_files(work := tmp_path / "work", {SCRIPT: script})
        assert (outcome := cluster.runner.run(work)).status == number, str(outcome)
    assert sorted(path.read_text() for path in work.glob("set/*")) == left


@pytest.mark.parametrize(("name", "left"), [("uuid.uuid4().hex", ["0"]), (HASH, ["0", "1"])])
def test_a_name_is_still_drawn_after_other_members_have_finished(cluster, tmp_path, name, left):
    source = SOURCE.replace("os.mkdir", 'if "MEMBER" in os.environ: sys.exit()\nos.mkdir')
    for number, env in (1, {}), (1, {"MEMBER": "2"}), (1, {"MEMBER": "3"}), (0, {}):
        script = source.format(mode="str", name=name.format(number=number), number=number)
        write_files(work := tmp_path / "work", {SCRIPT: script})
        outcome = cluster.runner.run(work, env=env)
        assert outcome.status == (0 if env else number), str(outcome)
    assert sorted(path.read_text() for path in work.glob("set/*")) == left


def test_the_watched_function_travels_and_does_not_bind(cluster, tmp_path):
    script = """
        import os, tessel
        class Source:
            draw = os.urandom
        print(len(tessel.sync(tessel.task(lambda source: source.draw(4))(Source()))))
    """
    write_files(tmp_path, {SCRIPT: script})
    assert (outcome := cluster.runner.run(tmp_path)).stdout == "4\n", str(outcome)
