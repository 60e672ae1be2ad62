"""Random scripts that change files in every way, and plans for stopping them, from a seed."""

import itertools
import random
import textwrap
from dataclasses import dataclass

PRELUDE = """\
import glob, gzip, logging, mmap, multiprocessing, os, shutil, sqlite3, subprocess, threading, time
import sys, uuid, zipfile
from pathlib import Path
import tessel
if "MEMBER" in os.environ:
    Path("../member").write_text("done")
    sys.exit()
if os.path.exists("../analysis"):
    Path("../plot").write_bytes(Path(Path("../analysis").read_text()).read_bytes())
    raise RuntimeError("stop here")
CONTROL = tessel.untracked(os.path.abspath("../control"))
FACTOR = 7 + int(sys.argv[-1]) + 10 * os.path.exists("../switch")
def step(steps=iter(range(10**6))):
    number = next(steps)
    if os.path.exists(f"{CONTROL}/raise{number}"):
        raise RuntimeError("stop here")
    if os.path.exists(f"{CONTROL}/signal{number}"):
        os.mkdir(f"{CONTROL}/reached")
def last_step():
    tessel.barrier()
    if glob.glob(f"{CONTROL}/raise*"):
        raise RuntimeError("stop here")
    while glob.glob(f"{CONTROL}/signal*"):
        os.makedirs(f"{CONTROL}/reached", exist_ok=True)
        time.sleep(0.05)
@tessel.task
def score(m):
    return m * FACTOR + int(Path("forcing").read_text())
@tessel.task
def load(path: tessel.ReadFile):
    return len(Path(path).read_text())
@tessel.task
def bump(path: tessel.ReadWriteFile):
    Path(path).write_text(Path(path).read_text() + "t\\n")
@tessel.task
def make(m, path: tessel.WriteFile):
    Path(path).write_text(f"made {m * FACTOR}\\n")
@tessel.task
def advance(m, folder: tessel.ReadWriteDir):
    convert(f"{folder}/x")
    Path(folder, f"year{m}").write_text(str(m))
@tessel.task
def fill(m, folder: tessel.WriteDir):
    os.makedirs(folder, exist_ok=True)
    Path(folder, f"part{m}").write_text(str(m * FACTOR))
@tessel.task
def undeclared(path):
    convert(path)
def convert(path):
    Path(path).write_text(Path(path).read_text() + "c\\n")
def sh(command):
    subprocess.run(command, shell=True, check=True)
"""

# @f and @g are old files, @t is an old or a new one, @n is unique, and `m` is the member.
STEPS = {
    "append": ['with open("@t", "a") as file:\n    print(score(m), file=file)'],
    "rewrite": [
        'Path("@f").write_text(Path("@f").read_text() + f"r{m}\\n")',
        'with open("@f", "r+") as file:\n'
        '    text = file.read(); file.seek(0); file.write("u" + text)',
        'os.truncate("@f", max(2, os.path.getsize("@f") - 1))',
    ],
    "blocks": [
        'with open("large", "r+b") as file, mmap.mmap(file.fileno(), 0) as view:\n'
        "    view[70_000 * m] += 1",
        'with open("large", "r+b") as file:\n'
        "    os.pwrite(file.fileno(), os.pread(file.fileno(), 9, 65_530) + b'+', 65_531)",
    ],
    "atomic": [
        'Path("tmp@n").write_text(Path("@f").read_text() + "a\\n")\nos.replace("tmp@n", "@f")'
    ],
    "rename": [
        'os.rename("@f", f"old@n_{m}")\nPath("@f").write_text(f"fresh {m}\\n")',
        'os.rename("data", "data.old")\nconvert("data.old/x")\nos.rename("data.old", "data")',
        'os.rename("@f", "tmp@n")\nos.rename("@g", "@f")\nos.rename("tmp@n", "@g")',
    ],
    "folder": [
        'os.mkdir(f"run@n_{m}")\nshutil.copy("@f", f"run@n_{m}/input")\nmake(m, f"run@n_{m}/out")',
        'shutil.copytree("data", "copy@n")\nconvert("copy@n/x")\n'
        'shutil.rmtree("data")\nos.rename("copy@n", "data")',
    ],
    "links": [
        'os.symlink("@f", "tmp@n")\nos.replace("tmp@n", "latest")\nconvert("latest")',
        'os.link("@f", "tmp@n")\nconvert("tmp@n")\nos.remove("tmp@n")',
    ],
    "modes": ['os.chmod("@f", os.stat("@f").st_mode ^ 0o010)'],
    "listing": ['print(sorted(glob.glob("*")))', 'Path(f"n@n_{len(os.listdir())}").write_text("")'],
    "consume": [
        'for name in sorted(glob.glob("inbox/*"))[:1]:\n    print(load(name))\n    os.remove(name)',
        'for name in sorted(glob.glob("inbox/*"))[:1]:\n'
        '    print(name)\n    shutil.move(name, "data")',
    ],
    "task": ['bump("@f")', 'print(load("@f"))', 'make(m, f"out@n_{m}")', 'make(m, "@f")'],
    "task's folder": ['advance(m, "data")', 'fill(m, f"parts@n_{m}")'],
    "cleared": [
        'fill(m, "tmp@n")\nstep()\nshutil.rmtree("tmp@n")\nos.mkdir("tmp@n")',
        'make(m, "tmp@n")\nstep()\nos.rename("tmp@n", f"out@n_{m}")',
        'fill(m, "tmp@n/in")\nstep()\nos.rename("tmp@n", f"moved@n_{m}")\nos.mkdir("tmp@n")',
    ],
    "chance": [
        'os.makedirs("set", exist_ok=True)\nmake(m, f"set/{uuid.uuid4().hex}")',
        'os.makedirs("set", exist_ok=True)\nPath(f"set/{uuid.uuid4()}").write_text(str(score(m)))',
    ],
    "undeclared": ['tessel.barrier()\nundeclared("@f")\ntessel.barrier()'],
    "log": ['logging.getLogger().warning("member %s", int(score(m)))'],
    "sqlite": [
        'db = sqlite3.connect("@d")\ndb.execute("pragma journal_mode=@j")\n'
        'db.execute("create table if not exists t(v)")\n'
        'db.execute("insert into t values(?)", (int(score(m)),))\ndb.commit()\nstep()\n'
        'print(db.execute("select count(*) from t").fetchone())\ndb.close()'
    ],
    "archive": [
        'with gzip.open("rows.gz", "at") as file:\n    print(score(m), file=file)',
        'with zipfile.ZipFile("rows.zip", "a") as file:\n'
        '    file.writestr(zipfile.ZipInfo(f"@n_{m}"), str(score(m)))',
    ],
    "thread": [
        'thread = threading.Thread(target=convert, args=("@f",))\nthread.start()\nthread.join()'
    ],
    "shell": [
        'sh("cat @f >> all")',
        'sh("cat forcing >> @t")',
        'sh("sed -i s/^/s/ @f")',
        'sh("perl -pi -e s/^/p/ @f")',
        'sh("sort -r @f > tmp@n && mv tmp@n @f")',
        'os.system("true")',
        'sh(f"mkdir -p box && cp @f box/@n_{m}")',
        'sh(f"tar cf pack@n_{m} data && tar tf pack@n_{m} | sort >> all && rm pack@n_{m}")',
        'print(subprocess.check_output(["wc", "-c", "@f"]))',
    ],
    "gunzip": [
        'for name in sorted(glob.glob("packed/*.gz"))[:1]:\n'
        '    subprocess.run(["gunzip", name], check=True)\n    print(load(name[:-3]))'
    ],
    "pool": [
        'with multiprocessing.get_context("fork").Pool(2) as pool:\n'
        '    pool.map(convert, ["@f", "@g"])'
    ],
    "background": [
        'child = subprocess.Popen("echo b >> side", shell=True)\nprint(score(m))\nchild.wait()'
    ],
}
MARKERS = [
    'if not os.path.exists(f"done@n_{m}"):\n@body\n    Path(f"done@n_{m}").touch()',
    'if not os.path.exists(f"claim@n_{m}"):\n    Path(f"claim@n_{m}").touch()\n@body',
]
MEMBERS = 3
NO_EDITS = ("nothing", "home", "query", "member")


@dataclass(frozen=True)
class Stop:
    how: str  #: kill, interrupt, raise; or undo, a kill as soon as the resume changes a file.
    step: int
    delay: float  #: From that step to the signal, in seconds.
    then: str  #: What happens before the next run: see `Trial._change`.


@dataclass(frozen=True)
class Plan:
    cells: tuple[str, ...]
    way: str  #: cluster, embedded, python or notebook.
    stops: tuple[Stop, ...]


def make_plan(seed):
    draw, numbers = random.Random(seed), itertools.count()

    def filled(text):
        f, g = draw.sample(["a", "b", "data/x", "data/y"], 2)
        names = {"f": f, "g": g, "t": draw.choice([f, "table"]), "n": str(next(numbers))}
        names |= {"d": draw.choice(["old.db", "new.db"]), "j": draw.choice(["wal", "delete"])}
        for name, value in names.items():
            text = text.replace(f"@{name}", value)
        return text

    def one():
        return "step()\n" + filled(draw.choice(draw.choice(list(STEPS.values()))))

    def part():
        if draw.random() > 0.25:
            return one()
        body = "\n".join(one() for _ in range(draw.randint(1, 2)))
        return filled(draw.choice(MARKERS)).replace("@body", textwrap.indent(body, "    "))

    body = "\n".join(part() for _ in range(draw.randint(2, 4)))
    log = 'logging.basicConfig(filename="log", format="%(message)s")\n' * ("logging" in body)
    loop = f"for m in range({MEMBERS}):\n{textwrap.indent(body, '    ')}\n"
    way = draw.choice(["cluster"] * 4 + ["embedded", "python", "notebook"])
    stops = _stops(draw, way, MEMBERS * body.count("step()"))
    # After an edit, random names rightly come back unless the script could have met them.
    has_to_list = "uuid" in body and any(stop.then not in NO_EDITS for stop in stops)
    end = 'os.listdir("set")\n' * has_to_list + "last_step()\n"
    return Plan((PRELUDE + log, loop, end), way, stops)


def _stops(draw, way, steps):
    hows = ["kill"] * 3 + ["raise", "interrupt"] * (way != "notebook")  # A kernel outlives those.
    thens = (
        ["nothing"] * 5
        + ["home", "home", "script", "input", "switch", "query"]
        + ["member", "analysis"] * (way != "notebook")
        + ["argument" if way in ("cluster", "embedded") else "input"]
    )

    def stop(how):
        return Stop(how, draw.randrange(1, steps), draw.expovariate(300), draw.choice(thens))

    first = stop(draw.choice(hows))
    later = draw.choice([[], [], ["undo"], ["undo", draw.choice(hows)], [draw.choice(hows)]])
    return first, *map(stop, later)
