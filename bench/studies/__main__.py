"""Time studies with real arithmetic on Tessel and on a hand-made process pool, in turn.

Every run is a new process in a new folder, with start-up included. A run counts only if its last
line, a digest, is the same as that of every other run.
"""

import argparse
import functools
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

from bench.clusters import BenchmarkFailed
from bench.realistic.runs import ORACLE

SCRIPTS = Path(__file__).with_name("scripts")
#: Each study's size for six cores, on which the pool then takes about 25 s.
#: The calibration's counts generations, and the others' count members.
SIZES = {
    "cdo_chain": 18,
    "climlab_sweep": 6,
    "f2py_legs": 18,
    "fair_ensemble": 144,
    "fortran_folders": 24,
    "member_figures": 192,
    "numba_restarts": 24,
    "scipy_calibration": 30,
    "sklearn_bootstrap": 108,
    "xarray_lazy": 12,
    "xarray_pipeline": 18,
}
READ_THE_ARCHIVE = {"cdo_chain", "xarray_lazy", "xarray_pipeline"}
WAYS = "oracle", "pool", "dask", "old", "tessel", "stateless"
CORES = sorted(os.sched_getaffinity(0))
_ONE_THREAD = {"OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
_TIMEOUT_SECONDS = 1800


class Run(NamedTuple):
    way: str
    seconds: float
    digest: str


def main() -> int:
    parser = _parser()
    given = parser.parse_args()
    names = [name for name in SIZES if name.startswith(tuple(given.names or [""]))]
    if not names:
        parser.error(f"there is no such study. They are {', '.join(SIZES)}")
    if "old" in given.ways and not given.old:
        parser.error("the way `old` needs --old")
    if not 0 < given.cores <= len(CORES):
        parser.error(f"--cores must be from 1 to {len(CORES)}")
    sizes = {name: max(2, round(SIZES[name] * given.scale * given.cores / 6)) for name in names}
    ratios, failures = defaultdict(list), 0
    with tempfile.TemporaryDirectory(prefix="tessel-studies-") as folder:
        if not (inputs := given.inputs or Path(folder, "inputs")).exists():
            _prepare(inputs, sizes, given.seed)
        for name, turns in _take_turns(sizes, inputs, given) if given.repeats else ():
            try:
                seconds, digest = _gather(turns)
            except (BenchmarkFailed, subprocess.TimeoutExpired) as error:
                print(f"{name} {sizes[name]}: FAILED: {error}", flush=True)
                failures += 1
                continue
            first, cells = statistics.median(seconds[given.ways[0]]), []
            for way, times in seconds.items():
                ratios[way].append(statistics.median(times) / first)
                each = " ".join(f"{one:.1f}" for one in times)
                cells.append(f"{way} {each} ({ratios[way][-1]:.2f})")
            print(f"{name} {sizes[name]}, {digest}: {'; '.join(cells)}", flush=True)
    means = (f"{way} {statistics.geometric_mean(each):.2f}" for way, each in ratios.items())
    print(f"geometric means on {given.cores} cores: {'; '.join(means)}")
    return bool(failures)


def _take_turns(
    sizes: dict[str, int], inputs: Path, given: argparse.Namespace
) -> Iterator[tuple[str, list[Future[list[Run]]]]]:
    """A turn runs each way once, on one group of cores. The oracle gets any that are left over."""
    width, count = given.cores, len(CORES) // given.cores
    groups = [CORES[at * width : (at + 1) * width] for at in range(count)]
    spare = [[core] for core in CORES[count * width :]]
    ways = [way for way in given.ways if way != "oracle"]
    with _pool_on(groups) as wide, _pool_on(spare or groups) as narrow:
        turns = defaultdict(list)
        for number, (name, size) in enumerate(sizes.items()):
            run = functools.partial(_time_each, name, size, inputs, given)
            for repeat in range(given.repeats if ways else 0):
                first = (number + repeat) % len(ways)  # So that no way always comes last.
                turns[name].append(wide.submit(run, ways[first:] + ways[:first]))
            if "oracle" in given.ways:
                turns[name].append((narrow if spare else wide).submit(run, ["oracle"]))
        yield from turns.items()


def _pool_on(groups: list[list[int]]) -> ThreadPoolExecutor:
    """A thread's processes inherit its cores."""
    free = iter(groups)
    return ThreadPoolExecutor(len(groups), initializer=lambda: os.sched_setaffinity(0, next(free)))


def _gather(turns: list[Future[list[Run]]]) -> tuple[dict[str, list[float]], str]:
    """Return the seconds of each way's runs, and the digest that they all print."""
    seconds, digests = defaultdict(list), {}
    for run in (run for turn in turns for run in turn.result()):
        seconds[run.way].append(run.seconds)
        digests[run.digest] = run.way
    if len(digests) > 1:
        raise BenchmarkFailed(f"the digests differ: {digests}")
    return seconds, next(iter(digests))


def _prepare(inputs: Path, sizes: dict[str, int], seed: int) -> None:
    """Compile the models and write the archive, if these studies need them."""
    inputs.mkdir()
    commands: list[list[object]] = []
    if members := max((sizes[name] for name in READ_THE_ARCHIVE & sizes.keys()), default=0):
        commands.append([sys.executable, SCRIPTS / "make_archive.py", members, seed])
    if "fortran_folders" in sizes:
        commands.append(["gfortran", "-O2", "-o", "plume", SCRIPTS / "plume.f90"])
    if "f2py_legs" in sizes:
        f2py = [sys.executable, "-m", "numpy.f2py", "--backend", "meson"]
        commands.append([*f2py, "-c", SCRIPTS / "lorenz.f90", "-m", "l96"])
    for command in commands:
        _run(command, inputs, {})
    os.sync()  # Or the first runs would share the disk with that.


def _time_each(
    name: str, size: int, inputs: Path, given: argparse.Namespace, ways: list[str]
) -> list[Run]:
    runs = []
    for way in ways:
        with tempfile.TemporaryDirectory(prefix="tessel-study-") as folder:
            work = Path(folder, "work")
            shutil.copytree(inputs, work, ignore=shutil.ignore_patterns("archive"))
            (work / "archive").symlink_to(inputs.absolute() / "archive")
            command, variables = _set_up(name, way, work, given)
            variables["TESSEL_HOME"] = f"{folder}/home"
            arguments = [size, given.seed, *[way] * (way in ("pool", "dask"))]
            began = time.perf_counter()
            done = _run([*command, *arguments], work, variables)
            runs.append(Run(way, time.perf_counter() - began, done.stdout.split()[-1]))
        if given.stderr:
            print(done.stderr, end="", flush=True)
    return runs


def _set_up(
    name: str, way: str, work: Path, given: argparse.Namespace
) -> tuple[list[object], dict[str, str]]:
    """Put the study in its folder. Return its command, and what that needs in its environment."""
    source = (SCRIPTS / f"{name}.py").read_text()
    if way == "stateless":
        source = source.replace("@task\n", "@task(stateless=True)\n")
        source = re.sub("^(?=def misfit)", "@tessel.task(stateless=True)\n", source, flags=re.M)
    (work / f"{name}.py").write_text(source)
    if way == "oracle":
        return [sys.executable, f"{name}.py"], {"PYTHONPATH": str(ORACLE)}
    if way in ("pool", "dask"):
        for file in f"{name}_twin.py", "twins.py":
            shutil.copy(SCRIPTS / file, work)
        return [sys.executable, f"{name}_twin.py"], {"PYTHONPATH": str(ORACLE)}
    tessel = given.old if way == "old" else Path(sys.executable).with_name("tessel")
    return [tessel, "run", f"{name}.py"], {}


def _run(
    command: list[object], folder: Path, variables: dict[str, str]
) -> subprocess.CompletedProcess[str]:
    path = {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}  # It has Meson.
    done = subprocess.run(
        [*map(str, command)],
        cwd=folder,
        env=os.environ | _ONE_THREAD | path | variables,
        capture_output=True,
        text=True,
        timeout=_TIMEOUT_SECONDS,
    )
    if done.returncode:
        raise BenchmarkFailed(f"{done.args} ended with status {done.returncode}:\n{done.stderr}")
    return done


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python -m bench.studies", description=__doc__)
    parser.add_argument("names", nargs="*", help="how the studies' names begin (default: all)")
    parser.add_argument(
        "--ways",
        nargs="+",
        choices=WAYS,
        default=["pool", "tessel", "stateless"],
        help="ratios are to the first. `oracle` runs line by line, and only once",
    )
    parser.add_argument("--old", type=Path, help="another `tessel` command, for the way `old`")
    parser.add_argument(
        "--cores", type=int, default=len(CORES), help="for each run; as many as fit run at once"
    )
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scale", type=float, default=1.0, help="of the studies' sizes")
    parser.add_argument(
        "--inputs",
        type=Path,
        help="keep the models and the archive here, for the same sizes and seed",
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--stderr", action="store_true", help="show each run's standard error")
    return parser


if __name__ == "__main__":
    sys.exit(main())
