"""Time realistic ensembles, check their answers, and print their share of achievable speed.

The share is the time that a scheduler with no overhead would take, over the script's wall time.
"""

import argparse
import math
import sys
from contextlib import nullcontext
from pathlib import Path

from bench.clusters import BenchmarkFailed
from bench.realistic import runs
from bench.realistic.ideal import graph, ideal
from bench.realistic.table import ENSEMBLES, Ensemble


def main(words: list[str] | None = None) -> int:
    parser = _parser()
    given = parser.parse_args(words)
    if unknown := set(given.names) - set(ENSEMBLES):
        parser.error(f"there is no ensemble {unknown.pop()!r}; choose from {', '.join(ENSEMBLES)}")
    results, failed = [], False
    for name in given.names or [name for name, one in ENSEMBLES.items() if not one.peer]:
        figures, right = _measure(name, ENSEMBLES[name], given)
        results.append(f"{name}: {figures}")
        failed |= not right
    print("\nThe ideal is the faster of the two simulated orders of ready tasks.")
    print(*results, sep="\n")
    return failed


def _measure(name: str, ensemble: Ensemble, given: argparse.Namespace) -> tuple[str, bool]:
    size = given.size or math.ceil(ensemble.size_per_slot * given.slots)
    words = [f"--size={size}", f"--steps={given.steps or ensemble.steps}", f"--seed={given.seed}"]
    print(f"{name}: {ensemble.script}.py {' '.join(words)} on {given.slots} slots", flush=True)
    right, calls = runs.line_by_line(ensemble.script, words, given.answers)
    best = ideal(graph(calls, ensemble.flows, given.scale), given.slots)
    print(
        f"  {len(calls):,} tasks with {sum(call['work'] for call in calls):.1f} s of real work\n"
        f"  lower bound {best.bound:.2f} s: work / slots {best.work_per_slot:.2f} s,"
        f" critical path {best.critical_path:.2f} s\n"
        f"  simulated: program order {best.program_order:.2f} s,"
        f" longest expected chain first {best.longest_chain:.2f} s",
        flush=True,
    )
    against = f"(ideal {best.seconds:.2f} s, lower bound {best.bound:.2f} s)"
    try:
        run = _run(ensemble, [*words, f"--scale={given.scale}"], given)
        run.answer.check(right)
    except runs.OutOfTime as error:
        return f"{error}: share under {best.seconds / given.timeout:.3f} {against}", False
    except BenchmarkFailed as error:
        print(f"  FAILED: {error}", flush=True)
        return f"FAILED: {str(error).splitlines()[0]}", False
    print(f"  right: {run.answer.stdout.count(chr(10)):,} lines, {len(right.files):,} paths")
    return f"{run.seconds:.2f} s, share {best.seconds / run.seconds:.3f} {against}", True


def _run(ensemble: Ensemble, words: list[str], given: argparse.Namespace) -> runs.Run:
    if ensemble.peer:
        peer = {"pool": runs.on_pool, "dask": runs.on_dask}[ensemble.peer]
        return peer(given.slots, ensemble.script, words, given.timeout)
    edit = f"--scale={1.001 * given.scale}" if given.again else ""
    fresh = runs.cluster_of(given.tessel, given.slots)
    with nullcontext(given.cluster) if given.cluster else fresh as cluster:
        return runs.on_tessel(given.tessel, cluster, ensemble.script, words, given.timeout, edit)


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m bench.realistic", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help=f"{', '.join(ENSEMBLES)} (default: not peers)")
    add("--slots", type=int, default=32, metavar="N", help="in all (default: 32)")
    add(
        "--cluster",
        type=runs.absolute,
        metavar="DIR",
        help="a running cluster that has --slots slots",
    )
    add("--seed", type=int, default=0, metavar="S", help="for data and durations (default: 0)")
    own = Path(sys.executable).with_name("tessel")
    add(
        "--tessel",
        type=runs.absolute,
        default=own,
        metavar="PATH",
        help="another checkout's command",
    )
    add("--timeout", type=float, default=180, metavar="SECONDS", help="a run (default: 180)")
    add("--size", type=int, metavar="N", help="members (default: about 30 s on --slots)")
    add("--steps", type=int, metavar="N", help="years or generations")
    add("--scale", type=float, default=1.0, metavar="X", help="multiplies every sleep")
    add("--again", action="store_true", help="time a run under --reuse, after an edit of all tasks")
    add(
        "--answers",
        type=runs.absolute,
        metavar="DIR",
        help="keep the oracle's runs here, and reuse them",
    )
    return parser


if __name__ == "__main__":
    sys.exit(main())
