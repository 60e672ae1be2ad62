"""A task reads undeclared paths while outputs reach the disk, in an order that `scheduler` chooses.

Set TESSEL_TEST_SEEDS=FIRST:END to try others. A run's standard error has each scene's order.
"""

import os
import random
from pathlib import Path

import pytest

from tests.support.scripts import SCRIPT, assert_same, run_with_oracle

SEEDS = range(*map(int, os.environ.get("TESSEL_TEST_SEEDS", "0:3").split(":")))
SCENES = 15
SCHEDULER = Path(__file__).with_name("scheduler.py").read_text()
PRELUDE = f"""
import ctypes, fcntl, glob, os, shutil, signal, socket, struct, sys, threading
from pathlib import Path
from unittest.mock import Mock
import tessel
from tessel import *

ADDRESS, scheduler = None, Mock(order=[])
if "oracle" not in tessel.__file__:
    ADDRESS, names = "\\0" + os.urandom(16).hex(), {{"__name__": "tessel.scheduler"}}
    exec(compile({SCHEDULER!r}, "<scheduler>", "exec"), names)
    scheduler = names["Scheduler"](ADDRESS)
"""
TASKS = '''
def list_slowly(folder, step):
    """The kernel signals each read of the folder, so a step can end in the midst of a listing."""
    libc, descriptor = ctypes.CDLL(None), os.open(folder, os.O_RDONLY)
    reads = iter(range(2))
    handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: next(reads, None) == 1 and step())
    libc.signal(signal.SIGIO, handler)
    fcntl.fcntl(descriptor, 15, struct.pack("ii", 0, threading.get_native_id()))  # F_SETOWN_EX
    fcntl.fcntl(descriptor, fcntl.F_NOTIFY, fcntl.DN_ACCESS | fcntl.DN_MULTISHOT)
    try:
        return sorted(os.listdir(folder))
    finally:
        os.close(descriptor)
        libc.signal(signal.SIGIO, 1)

def look(verb, path, step):
    try:
        match verb:
            case "list":
                return sorted(os.listdir(path))
            case "list slowly":
                return list_slowly(path, step)
            case "glob":
                return sorted(glob.glob(path + "/*.txt"))
            case "test":
                return os.path.lexists(path), os.path.islink(path)
            case "size":
                return os.path.getsize(path)
            case "read":
                with open(path) as file:
                    step()
                    return file.read()[-20:]
    except FileNotFoundError:
        return "missing"

@task
def reader(*looks):
    with socket.socket(socket.AF_UNIX) as line:
        def step():
            if ADDRESS:
                line.sendall(b"?")
                line.recv(1)

        if ADDRESS:
            line.connect(ADDRESS)
        found = []
        for each in looks:
            step()
            found.append(look(*each, step))
        step()
    return found

def put(path, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    Path(path).write_text(text)

@task
def save(path: WriteFile, text):
    put(path, text)

@task
def extend(path: ReadWriteFile, text):
    put(path, (Path(path).read_text() if os.path.exists(path) else "") + text)

@task
def delete(path: ReadWriteFile):
    Path(path).unlink(missing_ok=True)

@task
def fill(folder: ReadWriteDir, text):
    put(folder + "/c.txt", text)
    Path(folder, "d.txt").unlink(missing_ok=True)

@task
def patch(path: WriteFile, text):
    os.makedirs(os.path.dirname(path), exist_ok=True)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT, 0o666)
    os.write(descriptor, text[: 2 if os.fstat(descriptor).st_size else 3].encode())
    os.close(descriptor)

@task
def undeclared(path, text):
    put(path, text)
'''
FILES = "a.txt", "b.txt", "b.log", "sub/c.txt", "sub/d.txt"


def scene(name, before, looks, after, plan=()):
    return [
        f"scheduler.begin({name!r}, {plan!r})",
        *(f"{line}; scheduler.pause()" for line in before),
        f"scheduler.expect_task(); found = reader(*{looks!r}); scheduler.pause()",
        *(f"{line}; scheduler.pause()" for line in after),
        f"scheduler.end(); print({name!r}, sync(found))",
        f"print({name!r}, *scheduler.order, file=sys.stderr)",
    ]


def random_scene(top):
    """Return its lines, and the files that it begins with."""
    chance = random.Random(top)
    names = chance.sample(FILES, chance.choice([1, 2, 3]))
    files = {f"{top}/{name}": "old" for name in ("kept", *FILES) if chance.random() < 0.4}
    files[f"{top}/other"] = ""

    def change():
        path, text = f"{top}/{chance.choice(names)}", repr(f"{chance.randrange(1000):03}")
        return chance.choice(
            [
                *[f"save({path!r}, {text})"] * 4,
                f"save('{top}/large.txt', {text} * 400_000)",  # The script never changes it.
                f"extend({path!r}, {text})",
                f"save('{top}/sub/c.txt', {text}); scheduler.pause(); sync('{top}/sub/c.txt')",
                f"delete({path!r})",
                f"patch({path!r}, {text})",
                f"fill('{top}/sub', {text})",
                f"undeclared('{top}/u.txt', {text})",
                f"sync({path!r})",
                f"sync({path!r})",
                f"put({path!r}, {text})",
                f"Path({path!r}).unlink(missing_ok=True)",
            ]
        )

    def look():
        path = f"{top}/{chance.choice([*names, *names, 'u.txt'])}"
        verb = chance.choice(["list", "list slowly", "glob", "test", "size", "read"])
        path = f"{top}/sub" if verb == "test" and chance.random() < 0.3 else path
        return verb, path if verb in ("test", "size", "read") else os.path.dirname(path)

    before = [change() for _ in range(chance.randint(1, 4))]
    after = [change() for _ in range(chance.randint(0, 3))]
    return scene(top, before, [look() for _ in range(chance.choice([1, 1, 2, 3]))], after), files


def check(cluster, tmp_path, lines, files):
    source = PRELUDE + TASKS + "\n".join(lines) + "\n"
    expected, actual = run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source.encode(), **files})
    assert expected.status == 0, str(expected)
    assert_same(expected, actual)


MEMBERS = [f"save('out/{member}.txt', 'new')" for member in range(4)]
#: The lines before a call, its look, the lines after it, and who goes on when they have all run.
RACES = {
    "outputs-arrive-between-a-listing-and-the-end-of-its-task": (
        MEMBERS,
        ("glob", "out"),
        [],
        "task show task",
    ),
    "outputs-arrive-in-the-midst-of-the-listing-of-a-task-that-was-given-them": (
        MEMBERS,
        ("list slowly", "out"),
        [],
        "task task task retire task show task task",
    ),
    "an-output-that-is-no-file-makes-no-folder": (
        ["delete('out/sub/a.txt')"],
        ("list", "out"),
        [],
        "",
    ),
    "a-later-write-of-the-folder-takes-in-a-pending-output": (
        ["save('out/old/a.txt', 'new')", "save('out/old/sub/b.txt', 'new')"],
        ("list", "out/old"),
        ["fill('out/old', 'newer')"],
        "task task retire task task retire",
    ),
    "a-later-output-lies-in-an-earlier-pending-folder": (
        ["fill('out/sub', 'new')"],
        ("test", "out/sub"),
        ["save('out/sub/a.txt', 'newer')"],
        "",
    ),
    "a-pending-folder-lacks-a-file-that-the-disk-has": (
        ["fill('out/old', 'new')"],
        ("glob", "out/old"),
        ["save('out/old/c.txt', 'newer')"],
        "",
    ),
}


@pytest.mark.parametrize("race", RACES)
def test_a_known_race(race, cluster, tmp_path):
    before, look, after, turns = RACES[race]
    plan = ["script"] * (len(before) + 1 + len(after)) + turns.split()
    check(cluster, tmp_path, scene("out", before, [look], after, plan), {"out/old/d.txt": ""})


def test_a_folder_that_a_later_output_brings(cluster, tmp_path):
    source = """
        import os, time
        from tessel import *

        @task
        def look(flag, script):
            while os.getpid() != script and not os.path.exists(flag):
                time.sleep(0.01)
            return os.path.exists("out"), "out" in os.listdir()

        @task
        def save(path: WriteFile):
            os.mkdir(os.path.dirname(path))
            os.close(os.open(path, os.O_CREAT))

        found = look(flag := untracked(os.path.abspath("flag")), os.getpid())
        save("out/a.txt")
        sync("out/a.txt")
        open(flag, "w").close()
        print(found)
    """
    assert_same(*run_with_oracle(cluster.runner, tmp_path, {SCRIPT: source}))


@pytest.mark.parametrize("seed", SEEDS)
def test_any_order_gives_the_same(seed, cluster, tmp_path):
    lines, files = [], {}
    for number in range(SCENES):
        its_lines, its_files = random_scene(f"{seed}-{number}")
        lines += its_lines
        files |= its_files
    check(cluster, tmp_path, lines, files)
