"""Another program writes to a file after the check of a task's update of it."""

import re
from pathlib import Path

import pytest

from tests.support.scripts import SCRIPT, write_files

SOURCE = """
import os, sys, tessel
from tessel.intercept.observer import paused
from tessel.paths import disk, updates

def after_a_stranger(*arguments, step={step}):
    with paused():
        file = os.open("table", os.O_WRONLY | os.O_APPEND)
        os.write(file, b" theirs")
        os.close(file)
    step(*arguments)

{step} = after_a_stranger
tessel.task(os.system)({command!r})
"""
UPDATE = 'text=$(cat table); echo "$text ours" > table'


@pytest.mark.parametrize(
    ("step", "command"),
    [("disk.build", UPDATE), ("updates.replace", UPDATE), ("disk.build", "mv table old")],
)
def test_its_bytes_are_not_lost(step, command, cluster, tmp_path):
    write_files(tmp_path, {SCRIPT: SOURCE.format(step=step, command=command), "table": "first"})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1 and "another program" in outcome.stderr, str(outcome)
    (place,) = re.findall(r"is now in (\S+)", outcome.stderr) or [tmp_path / "table"]
    assert Path(place).read_text() == "first theirs"


MEDDLED = """
import os, sys, tessel
from tessel.intercept.observer import paused
from tessel.paths import disk, updates

def after_a_stranger(*arguments, step={step}):
    with paused():
        file = os.open({name!r}, os.O_WRONLY | os.O_APPEND | os.O_CREAT)
        os.write(file, b"theirs")
        os.close(file)
        os.rename({name!r}, "table")
    {step} = step
    step(*arguments)

{step} = after_a_stranger

@tessel.task
def update(table: tessel.ReadWriteFile | None):
    os.system({command!r})

{call}
"""


@pytest.mark.parametrize(
    ("step", "name", "call"),
    [
        ("updates.replace", "new", "update(None)"),
        ("disk.build", "new", "update('table')"),
        ("disk._rename_over", "new", "update('table')"),
        ("updates.Update._put", "table", "os.link('table', 'twin'), update(None)"),
    ],
)
def test_it_replaces_the_file_or_writes_to_a_linked_one(step, name, call, cluster, tmp_path):
    source = MEDDLED.format(step=step, name=name, call=call, command=UPDATE)
    write_files(tmp_path, {SCRIPT: source, "table": "first"})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.status == 1 and "another program" in outcome.stderr, str(outcome)
    assert (tmp_path / "table").read_text().endswith("theirs")
