"""Random histories of a folder that two jobs and a person share, from a seed. See `losses`.

Whatever anyone writes is a word such as <job0-3-1>, which tells its writer. Each script can run on
any files, and no step copies a word or destroys one that it has moved.
"""

import random
import textwrap
from dataclasses import dataclass

PRELUDE = """\
import mmap, os, shutil, signal, subprocess, time
from pathlib import Path
import tessel
CONTROL = Path(tessel.untracked(os.path.abspath("../../control-@who")))
HOW, AT = (CONTROL / "order").read_text().split()
def word(n, m):
    return f"<@who@version-{n}-{m}>\\n"
def pause():
    (CONTROL / "paused").touch()
    while (CONTROL / "paused").exists():
        time.sleep(0.01)
def step(steps=iter(range(10**6))):
    if next(steps) == int(AT):
        match HOW:
            case "raise": raise RuntimeError("stop here")
            case "kill": os.kill(os.getpid(), signal.SIGKILL)
            case "fail" | "crowd": fail(str(CONTROL))
            case "full": pause()
def last_step():
    if HOW == "crowd":
        pause()
    (CONTROL / "gate").touch()
@tessel.task
def fail(control):
    end = time.monotonic() + 2 * os.path.exists(f"{control}/late")  # A sync may wait for it.
    while time.monotonic() < end and not os.path.exists(f"{control}/gate"):
        time.sleep(0.01)
    raise RuntimeError("stop here")
def write(path, text, mode="w"):
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    with open(path, mode) as file:
        file.write(text)
@tessel.task
def make(path: tessel.WriteFile, text):
    Path(path).write_text(text)
@tessel.task
def add(path: tessel.ReadWriteFile, text):
    Path(path).write_text(Path(path).read_text() + text)
@tessel.task
def fill(folder: tessel.WriteDir, name, text):
    write(f"{folder}/{name}", text)
@tessel.task
def advance(folder: tessel.ReadWriteDir, name, text):
    write(f"{folder}/{name}", text, "a")
@tessel.task
def undeclared(path, text):
    write(path, text, "a")
"""

# @f is an old file, @t is an old or a new one, @w is a new word, @n is unique, @o is an offset.
STEPS = [
    'write("@t", @w, "a")',
    'write("table", @w, "a")',
    'write("@t", @w)',
    'write(f"out/@who@n_{m}", @w)',
    'write(f"out/@who@version_@n_{m}", @w)',
    'write("tmp@who", Path("@f").read_text() + @w)\nos.replace("tmp@who", "@f")',
    'if not os.path.exists(old := f"old@who@n_{m}"):\n    os.rename("@f", old)\nwrite("@f", @w)',
    'with open("large", "r+b") as file:\n    os.pwrite(file.fileno(), @w.encode(), @o)',
    'with open("large", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:\n'
    "    view.seek(@o)\n    view.write(@w.encode())",
    'Path(f"inbox/{m}").unlink(missing_ok=True)',
    'shutil.rmtree("parts", ignore_errors=True)\nfill("parts", f"@n_{m}", @w)\n@sync("parts")',
    'subprocess.run("cat >> @t", shell=True, input=@w, text=True, check=True)',
    'make("@t", @w)\n@sync("@t")',
    'os.makedirs("out", exist_ok=True)\nmake(f"out/@who@n_{m}", @w)\n@sync(f"out/@who@n_{m}")',
    'add("@f", @w)\n@sync("@f")',
    'add("@f", @w)\nif m == 2:\n    tessel.sync("@f")',
    'fill(f"set@n_{m}", "part", @w)\n@sync(f"set@n_{m}")',
    'advance("data", f"@who@n_{m}", @w)\n@sync("data")',
    'advance("data", "x", @w)\nif m == 2:\n    tessel.sync("data")',
    'undeclared("log@who", @w)',
]
OLD_FILES = "a", "b", "data/x", "data/y"
MEMBERS = 3


@dataclass(frozen=True)
class Event:
    #: A run that is to finish, raise, be killed, have a task fail, have others crowd in before
    #: that failure, or meet a full disk; discard; an edit of the script; or a person's change.
    what: str
    who: str = "job"
    step: int = -1
    flags: tuple[str, ...] = ()


@dataclass(frozen=True)
class History:
    seed: int
    scripts: dict[str, str]
    events: tuple[Event, ...]

    @property
    def fills_disk(self):
        return any(event.what == "full" for event in self.events)


def make_history(seed):
    draw = random.Random(seed)
    sizes = {"job": draw.randint(3, 6), "other": draw.randint(1, 2)}

    def run(hows, who="job", flags=()):
        return Event(draw.choice(hows), who, draw.randrange(1, MEMBERS * sizes[who]), flags)

    def later():
        flags = draw.choice([(), (), (), ("--keep",), ("--undo",), ("--fresh",), ("--keep=",)])
        return draw.choice(
            [run([*stops, "finish"], flags=flags)] * 3
            + [run(["finish"], flags=("--dry-run", *set(flags) - {"--fresh"}))]
            + [run(["finish", "finish", "raise", "fail"], "other")]
            + [Event("person"), Event("person"), Event("edit"), Event("discard")]
        )

    stops = ["raise", "kill", "fail", "fail", "crowd", "full"]
    events = run(stops), *(later() for _ in range(draw.randint(1, 4)))
    return History(seed, {who: _script(draw, who, size) for who, size in sizes.items()}, events)


def _script(draw, who, size):
    def one(number):
        text, old = draw.choice(STEPS), draw.choice(OLD_FILES)
        offset = f"70_000 * m + 1000 * @version + {32 * number + 300 * (who == 'job') + 100}"
        names = {"who": who, "f": old, "t": draw.choice([old, "table"]), "o": offset}
        names |= {"w": "word(@n, m)", "n": str(number), "sync": draw.choice(["tessel.sync", "str"])}
        for name, value in names.items():
            text = text.replace(f"@{name}", value)
        return f"step()\n{text}\n"

    body = textwrap.indent("".join(map(one, range(size))), "    ")
    return f"{PRELUDE.replace('@who', who)}for m in range({MEMBERS}):\n{body}last_step()\n"
