"""Time ensemble loops, check their answers, and print their share of achievable speed.

The share is max(work / slots, longest chain) over the script's wall time, start-up included.
"""

import argparse
import contextlib
import json
import re
import statistics
import sys
import tempfile
import threading
from pathlib import Path

import psutil

from bench.clusters import BenchmarkFailed
from bench.loops import timeline
from bench.realistic import runs

SCRIPTS = Path(__file__).with_name("scripts")
SHAPES = Path(__file__).with_name("shapes") / "shapes.py"
LATER = Path(__file__).with_name("later")  # Their README has their work and path.
SLEEPLESS = (
    "import runpy, sys, time; time.sleep = lambda seconds: None; del sys.argv[0];"
    " runpy.run_path(sys.argv[0], run_name='__main__')"
)
MEMBERS = re.compile(r'("medium": \(?|== "small" else \(?)(\d+)\b(?!\.)')


def main() -> int:
    parser = _parser()
    given = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        commands = _shapes() if given.shapes else _scripts(given, Path(folder))
        if given.later:
            commands = {script.stem: [str(script)] for script in sorted(given.later.glob("*.py"))}
        chosen = {name: commands[name] for name in commands if name.startswith(tuple(given.names))}
        if not chosen:
            parser.error("there is no such script")
        return _time(chosen, given)


def _scripts(given: argparse.Namespace, folder: Path) -> dict[str, list[str]]:
    """Return the command of a copy of each, with as many members as are wanted."""
    commands = {}
    for script in sorted(given.scripts.glob("*.py")):
        text = MEMBERS.sub(lambda at: f"{at[1]}{int(at[2]) * given.times}", script.read_text(), 1)
        (folder / script.name).write_text(text)
        commands[script.stem] = [str(folder / script.name), given.size, given.seed]
    return commands


def _shapes() -> dict[str, list[str]]:
    names = re.findall(r"^def (\w+)\(\):", SHAPES.read_text(), re.MULTILINE)
    return {name: [str(SHAPES), name] for name in names}


def _time(commands: dict[str, list[str]], given: argparse.Namespace) -> int:
    shares = []
    for name, words in commands.items():
        right, best = _line_by_line(words, given)
        try:
            run, remark = _on_tessel(words, given)
            run.answer.check(right)
        except runs.OutOfTime as error:
            print(f"{name}: {error}: share under {best / given.timeout:.2f}", flush=True)
        except BenchmarkFailed as error:
            print(f"{name}: FAILED: {error}", flush=True)
        else:
            shares.append(best / run.seconds)
            print(f"{name}: right, {run.seconds:.1f} s, share {shares[-1]:.3f}{remark}", flush=True)
    missing = len(commands) - len(shares)
    print(f"median share {statistics.median(shares + [0] * missing):.3f}")
    return bool(missing)


def _line_by_line(words: list[str], given: argparse.Namespace) -> tuple[runs.Answer, float]:
    """Return the right answer, and the least seconds that the sleeps could take."""
    with runs.empty_folder() as folder:
        variables = {"PYTHONPATH": str(runs.ORACLE), "BAR_PAUSE": "0"}
        run = runs.run_in([sys.executable, "-c", SLEEPLESS, *words], folder, variables, None)
    said = dict(re.findall(r"^(work|path) ([\d.]+)$", run.stderr, re.MULTILINE))
    if given.later:
        row = rf"^\| {Path(words[0]).name} \| \d+ \| (?P<work>\S+) \| (?P<path>\S+) "
        table = (given.later / "README.md").read_text()
        said = next(re.finditer(row, table, re.MULTILINE)).groupdict()
    return run.answer, max(float(said["work"]) / given.slots, float(said["path"]))


def _on_tessel(words: list[str], given: argparse.Namespace) -> tuple[runs.Run, str]:
    with runs.cluster_of(given.tessel, given.slots) as cluster, runs.empty_folder() as folder:
        report = folder.with_name("report.json")
        command = [given.tessel, "run", "--cluster", cluster, "--quiet", "--report", report]
        trace = folder.with_name("trace.json")
        command += ["--trace", trace] * given.timeline
        variables = {"TESSEL_AHEAD": "0" if given.without_scouts else "1"}
        peak, has_ended = [0], threading.Event()
        if given.memory:
            threading.Thread(target=_watch, args=(str(report), peak, has_ended)).start()
        try:
            run = runs.run_in([*command, *words], folder, variables, given.timeout)
        finally:
            has_ended.set()
        figures = json.loads(report.read_text())
        drawn = f"\n{timeline.describe(trace, run.seconds)}" if given.timeline else ""
    if given.stderr:
        print(run.stderr, figures, sep="")
    adopted, attempts = (figures.get(f"ahead: {each}", 0) for each in ("adopted", "attempts"))
    remark = f", {adopted} of {attempts} attempts adopted by {figures['submitted']} calls"
    remark += f", {peak[0] / 1e6:.0f} MB in the script and its scouts" * given.memory
    return run, remark + drawn


def _watch(word: str, peak: list[int], has_ended: threading.Event) -> None:
    """Keep the peak of the proportional set sizes of the processes with a word in their command."""
    while not has_ended.wait(3):
        total = 0
        for process in psutil.process_iter():
            with contextlib.suppress(psutil.Error):
                total += process.memory_full_info().pss if word in process.cmdline() else 0
        peak[0] = max(peak[0], total)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m bench.loops", description=__doc__)
    add, path = parser.add_argument, runs.absolute
    add("names", nargs="*", default=[""], metavar="NAME", help="how scripts' names start")
    add("--size", choices=["small", "medium"], default="medium")
    add("--times", type=int, default=1, metavar="K", help="multiplies the medium size's members")
    add("--shapes", action="store_true", help="time the functions of shapes/shapes.py instead")
    for folder in (LATER, LATER.with_name("latest")):
        text = f"time the scripts of {folder.name}/ instead"
        add(f"--{folder.name}", action="store_const", dest="later", const=folder, help=text)
    add("--without-scouts", action="store_true", help="turn run-ahead off")
    add("--memory", action="store_true", help="also measure that of the script and its scouts")
    add("--timeline", action="store_true", help="also show the busy slots in each second")
    add("--slots", type=int, default=32, metavar="N", help="in all (default: 32)")
    add("--seed", default="0", metavar="S", help="for data and durations (default: 0)")
    add("--scripts", type=path, default=SCRIPTS, metavar="DIR", help="others of the same form")
    own = Path(sys.executable).with_name("tessel")
    add("--tessel", type=path, default=own, metavar="PATH", help="another checkout's command")
    add("--timeout", type=float, default=80, metavar="SECONDS", help="a run (default: 80)")
    add("--stderr", action="store_true", help="show each run's standard error")
    return parser


if __name__ == "__main__":
    sys.exit(main())
