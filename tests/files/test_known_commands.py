"""The table of plain file commands only chooses when to wait: it names all that they change."""

import os
import random
import subprocess

import pytest

from tessel.paths import commands
from tests.support.scripts import read_files, write_files

NAMES = "a", "b", "new", "d", "d/", "d/a", "d/e", "d/new", "f", "new/deep"
WAYS = {
    **{f"cp {options}": 2 for options in ("", "-a", "-f", "-p", "-R", "-r")},
    **{f"rm {options}": 1 for options in ("", "-f", "-R", "-rf")},
    **dict.fromkeys(("ln -s", "ln -sf", "ln -sfn", "mv", "mv -f"), 2),
    **dict.fromkeys(("chmod 700", "mkdir", "mkdir -p", "rmdir"), 1),
}


def changed_by(events):
    for event, arguments in events:
        if event == "os.rename":
            yield from arguments[:2]
        elif event not in ("tessel.stat", "os.listdir") and (event != "open" or arguments[2]):
            yield arguments[event == "os.symlink"]


@pytest.mark.parametrize("way", WAYS)
def test_a_known_command_changes_only_what_is_reported(way, tmp_path, monkeypatch):
    chance = random.Random(way)
    for trial in range(25):
        write_files(folder := tmp_path / str(trial), {n: n for n in ("a", "b", "d/a", "d/e/c")})
        monkeypatch.chdir(folder)
        os.mkdir("f")
        words = [*way.split(), *chance.sample(NAMES, WAYS[way])]
        events = commands.events_of(commands.parse(words))
        told = tuple(os.path.normpath(path) + "/" for path in changed_by(events))
        before = read_files(".")
        subprocess.run(words, stderr=subprocess.DEVNULL, check=False)
        for path, _ in before.items() ^ read_files(".").items():
            assert f"{path}/".startswith(told), words


@pytest.mark.parametrize(
    "line", ["cp -u a b", "cp --parents a d", "ln a b", "rm *", "./cp a b", "cp a b > c", "touch a"]
)
def test_whatever_the_table_lacks_is_any_program(line):
    assert commands.started_by("os.system", (line,)) is None


def test_a_program_under_a_known_name_is_any_program():
    assert commands.started_by("os.posix_spawn", ("./model", ["cp", "a", "b"], {})) is None
