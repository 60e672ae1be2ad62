"""Time ensemble loops, check their answers, and print their share of achievable speed.

The share is max(work / slots, longest chain) over the script's wall time, start-up included.
"""

import argparse
import re
import statistics
import sys
from pathlib import Path

from bench.clusters import BenchmarkFailed
from bench.realistic import runs

SCRIPTS = Path(__file__).with_name("scripts")


def main() -> int:
    parser = _parser()
    given = parser.parse_args()
    scripts = sorted({one for name in given.names for one in given.scripts.glob(f"{name}*.py")})
    if not scripts:
        parser.error(f"{given.scripts} has no such script")
    shares = []
    for script in scripts:
        right, best = _line_by_line(script, given)
        try:
            run = _on_tessel(script, given)
            run.answer.check(right)
        except runs.OutOfTime as error:
            print(f"{script.stem}: {error}: share under {best / given.timeout:.2f}", flush=True)
        except BenchmarkFailed as error:
            print(f"{script.stem}: FAILED: {error}", flush=True)
        else:
            shares.append(best / run.seconds)
            print(f"{script.stem}: right, {run.seconds:.1f} s, share {shares[-1]:.3f}", flush=True)
    missing = len(scripts) - len(shares)
    print(f"median share {statistics.median(shares + [0] * missing):.3f}")
    return bool(missing)


def _line_by_line(script: Path, given: argparse.Namespace) -> tuple[runs.Answer, float]:
    """Return the right answer, and the least seconds that the sleeps could take."""
    with runs.empty_folder() as folder:
        variables = {"PYTHONPATH": str(runs.ORACLE), "BAR_PAUSE": "0"}
        run = runs.run_in([sys.executable, script, given.size, given.seed], folder, variables, None)
    said = dict(re.findall(r"^(work|path) ([\d.]+)$", run.stderr, re.MULTILINE))
    return run.answer, max(float(said["work"]) / given.slots, float(said["path"]))


def _on_tessel(script: Path, given: argparse.Namespace) -> runs.Run:
    with runs.cluster_of(given.tessel, given.slots) as cluster, runs.empty_folder() as folder:
        command = [given.tessel, "run", "--cluster", cluster, "--quiet", script]
        run = runs.run_in([*command, given.size, given.seed], folder, {}, given.timeout)
    if given.stderr:
        print(run.stderr, end="")
    return run


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m bench.loops", description=__doc__)
    add, path = parser.add_argument, runs.absolute
    add("names", nargs="*", default=[""], metavar="NAME", help="how scripts' names start")
    add("--size", choices=["small", "medium"], default="medium")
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
