"""mixed.py with libraries, options, programs and a failing task: `study.py SEED CALLS MOVE...`.

It has no untracked path, which would turn trials off. So each attempt prints what it has read.
"""

import contextlib
import os
import shutil
import sqlite3
import subprocess
import sys
from pathlib import Path

from marks import attempt, pack, setting, unpack
from mixed import Program, array, combine, load, save

import tessel
from tessel import ReadDir, ReadWrite, ReadWriteDir, ReadWriteFile, WriteDir, WriteFile, task

OPTIONS = [{"cores": 2}, {"timeout": 600}, {"memory": "1GB"}, {"duration": 5}, {"retries": 1}]
WEIGHTS = {"teams": 0.15, "undeclared": 2, "with_options": 0.6, "gpus": 0.3, "chain": 0.3}


def read(path):
    return unpack(Path(path).read_bytes())


def tree(folder):
    return [f"{path.name}={read(path)}" for path in sorted(Path(folder).rglob("*.bin"))]


@task
def update(call, seconds, path: ReadWriteFile):
    mark = attempt(call, [read(path)], seconds)
    with open(path, "r+b") as file:
        file.write(pack(mark, os.path.getsize(path)))


@task
def fragile(call, seconds, path: WriteFile, source):
    """It fails from the call that PROMISES_FAIL names."""
    Path(path).write_bytes(pack("begun", 100))
    if 0 < int(setting("FAIL")) <= call:
        attempt(call, ["failing"], 0.5)  # The script runs ahead meanwhile.
        raise OSError("the licence server is down")
    Path(path).write_bytes(pack(attempt(call, [unpack(source)], seconds), 100))


@task
def rotate(call, seconds, size, folder: ReadWriteDir):
    """It keeps the last few restart files, as a model does."""
    mark = attempt(call, tree(folder), seconds)
    for path in sorted(Path(folder).glob("r*"))[:-2]:
        (shutil.rmtree if path.is_dir() else os.remove)(path)
    if call % 4 == 0:
        os.makedirs(folder := Path(folder, f"r{call:05}"), exist_ok=True)
    Path(folder, f"r{call:05}.bin").write_bytes(pack(mark, size))


@task
def refill(call, seconds, size, folder: WriteDir):
    shutil.rmtree(folder, ignore_errors=True)
    os.makedirs(folder)
    Path(folder, f"f{call}.bin").write_bytes(pack(attempt(call, [], seconds), size))


@task
def survey(call, seconds, folder: ReadDir):
    return array(attempt(call, tree(folder), seconds), 100)


@task
def tidy_own(call, seconds):
    mark, found = attempt(call, tree("own"), seconds), sorted(Path("own").glob("*.bin"))
    if len(found) > 2 and call % 2:
        found[call % len(found)].unlink()
    elif found:
        found[0].rename(f"own/z{call}.bin")
    return array(mark, 100)


@task
def extend_by_program(call, seconds, source):
    mark = attempt(call, [unpack(source)], seconds)
    subprocess.run(f"echo '{mark}' >> diary.txt", shell=True, check=True)


@task
def with_yaml(call, seconds, source):
    import yaml

    return array(yaml.safe_load(yaml.safe_dump([attempt(call, [unpack(source)], seconds)]))[0], 100)


@task
def with_dates(call, seconds, path: WriteFile, source):
    import dateutil.parser

    year = dateutil.parser.parse(f"{1900 + call % 100}-01-02").year
    Path(path).write_bytes(pack(attempt(call, [unpack(source), year], seconds), 300))


@task
def with_scipy(call, seconds, state: ReadWrite[dict]):
    import scipy.special

    mark = attempt(call, [unpack(state["data"]), float(scipy.special.erf(call / 999))], seconds)
    state["data"][:] = array(mark, len(state["data"]))


class Study(Program):
    def updates(self):
        self.files()
        update(*self.timed(), self.pick(["big.bin", *self.written]))
        fragile(*self.timed(), f"result{self.calls}.bin", self.take())

    def folders(self):
        folder = self.pick(["old", "made"])
        if folder == "made" and self.random.random() < 0.2:
            shutil.rmtree(folder, ignore_errors=True)
        os.makedirs(folder, exist_ok=True)
        for _ in range(self.random.randint(1, 3)):
            rotate(*self.timed(), self.size(), folder)
        match self.random.randrange(5):
            case 0:
                save(*self.timed(), self.size(), f"{folder}/r{self.calls:05}.bin", self.take())
            case 1:
                refill(*self.timed(), self.size(), folder := "fresh")
            case 2:
                print("listing", *sorted(os.listdir(folder)))
        self.keep(survey(*self.timed(), folder))

    def undeclared(self):
        match self.random.randrange(6):
            case 0:
                self.keep(tidy_own(*self.timed()))
            case 1:
                extend_by_program(*self.timed(), self.take())
            case _:
                super().undeclared()

    def own_writes(self):
        text = f"script{self.call()}"
        match self.random.randrange(5):
            case 0:
                Path("settings.bin").write_bytes(pack(text, 200))
                self.keep(load(*self.timed(), "settings.bin"))
            case 1:
                with contextlib.closing(sqlite3.connect("table.db")) as database, database:
                    database.execute("insert into rows values (?)", [text])
                    print("rows", database.execute("select count(*) from rows").fetchone())
            case 2:
                for name in sorted(os.listdir("inbox"))[1:7]:
                    os.renames(f"inbox/{name}", f"done/{name}")
            case 3:
                print("own", read("state.bin"))
                with open("state.bin", "r+b") as file:
                    file.write(pack(text, 400_000))
            case 4:
                subprocess.run(f"echo {text} >> shell.txt", shell=True, check=True)

    def libraries(self):
        match self.random.randrange(3):
            case 0:
                self.keep(with_yaml(*self.timed(), self.take()))
            case 1:
                with_dates(*self.timed(), "dates.bin", self.take())
            case 2:
                with_scipy(*self.timed(), self.pick(self.states))

    def with_options(self, choices=OPTIONS):
        self.keep(combine.options(**self.pick(choices))(*self.timed(), self.size(), [self.take()]))

    def gpus(self):
        self.with_options([{"gpus": 0}, {"gpus": 1}])

    def teams(self):
        rotate.options(nodes=2)(*self.timed(), self.size(), "old")


seed, calls, *moves = sys.argv[1:]
study = Study(int(seed))
while study.calls < int(calls):
    getattr(study, *study.random.choices(moves, [WEIGHTS.get(move, 1) for move in moves]))()
study.updates()
tessel.barrier()
study.show_all()
sys.stdin.readline()
