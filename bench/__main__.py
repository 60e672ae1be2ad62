"""Run workloads, each on a fresh cluster, check their answers and print their figures."""

import argparse
import json
import secrets
import statistics
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from fnmatch import fnmatch
from pathlib import Path

from bench.clusters import BenchmarkFailed, fresh_cluster, live_nodes
from bench.table import GROUPS, TENFOLD, WORKLOADS, Workload
from bench.trial import Figures, Trial
from tessel.system.errors import ClusterError

Summary = dict[str, Figures]  # For each metric: its min, median and max.


def main() -> int:
    parser = _parser()
    given = parser.parse_args()
    if given.list:
        _list_workloads()
        return 0
    shaped = given.nodes or given.slots or given.heads or given.tls
    if given.cluster and shaped:
        parser.error("--cluster takes a cluster as it is: drop --nodes, --slots, --heads and --tls")
    chosen = _choose(given.names or ["peers"], parser)
    if given.cluster and (unfit := [one.name for one in chosen if one.needs_own_cluster]):
        parser.error(f"these need a cluster of their own, so not --cluster: {' '.join(unfit)}")

    summaries, failed = {}, []
    for workload in chosen:
        workload = replace(workload, size=given.size or workload.size)
        print(f"{workload.name}: {workload.about} (size {workload.size:,}, seed {given.seed})")
        line = {"peer": "tessel", "case": workload.name, "size": workload.size, "seed": given.seed}
        try:
            summary = summaries[workload.name] = _summarise(list(_measure(workload, given)))
            _show(summary)
            line |= {"runs": given.runs, **summary}
        except (BenchmarkFailed, ClusterError) as error:
            print(f"  FAILED: {error}\n", flush=True)
            failed.append(workload.name)
            line["error"] = str(error).partition("\n")[0]
        if given.json:
            print(json.dumps(line), file=given.json, flush=True)
    _show_medians(summaries, growth=not given.size)
    for name in failed:
        print(f"{name} FAILED")
    return bool(failed)


def _measure(workload: Workload, given: argparse.Namespace) -> Iterator[Figures]:
    nodes, slots = given.nodes or workload.nodes, given.slots or workload.slots
    up = ["--nodes", str(nodes), "--slots", str(slots), *workload.up_options]
    up += ["--heads", str(given.heads)] if given.heads else []
    up += ["--tls"] if given.tls else []
    total = (
        sum(node.cores for node in live_nodes(given.cluster)) if given.cluster else nodes * slots
    )
    settings = {"size": workload.size, "seed": given.seed, "slots": total, "warm_up": True}
    settings |= workload.settings

    with _scratch() as folder:
        trial = Trial(workload.script, settings, folder, given.timeout)
        trial = replace(trial, expected=trial.sequential_answer(), options=workload.run_options)
    for _ in range(given.runs):
        with _scratch() as folder, ExitStack() as stack:
            cluster = given.cluster
            if not cluster and not workload.embedded:
                cluster = stack.enter_context(fresh_cluster(folder / "cluster", up))
            yield workload.driver(replace(trial, folder=folder, cluster=cluster))


@contextmanager
def _scratch() -> Iterator[Path]:
    with tempfile.TemporaryDirectory(prefix="tessel-bench-") as folder:
        yield Path(folder)


def _summarise(runs: list[Figures]) -> Summary:
    columns = {metric: [run[metric] for run in runs] for metric in runs[0]}
    return {
        metric: {"min": min(values), "median": statistics.median(values), "max": max(values)}
        for metric, values in columns.items()
    }


def _show(summary: Summary) -> None:
    print(f"  {'':32}{'min':>12}{'median':>12}{'max':>12}")
    for metric, spread in summary.items():
        print(f"  {metric:32}" + "".join(f"{_number(value):>12}" for value in spread.values()))
    print(flush=True)


def _show_medians(summaries: dict[str, Summary], *, growth: bool) -> None:
    """Print `workload.metric median`. A growth of 1 means that time grew as the work did."""
    for name, summary in summaries.items():
        for metric, spread in summary.items():
            print(f"{name}.{metric} {_number(spread['median'])}")
        if (
            growth
            and name.endswith(TENFOLD)
            and (usual := summaries.get(name.removesuffix(TENFOLD)))
        ):
            ratio = summary["wall_s"]["median"] / usual["wall_s"]["median"]
            print(f"{name}.growth {_number(ratio / 10)}")


def _number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 1000 else f"{round(value, 3):.4g}"


def _choose(patterns: list[str], parser: argparse.ArgumentParser) -> list[Workload]:
    chosen: dict[str, Workload] = {}
    for pattern in map(str.lower, patterns):
        matches = GROUPS.get(pattern) or [one for one in WORKLOADS if fnmatch(one.name, pattern)]
        if not matches:
            parser.error(f"there is no workload or group {pattern!r}; --list shows them")
        chosen |= {one.name: one for one in matches}
    return list(chosen.values())


def _list_workloads() -> None:
    for group, workloads in GROUPS.items():
        print(f"{group}:")
        for workload in workloads:
            print(f"  {workload.name:24}{workload.size:>10,}  {workload.about}")


def _parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser("python -m bench", description=__doc__)
    add = parser.add_argument
    add("names", nargs="*", metavar="NAME", help="a workload, group or pattern (default: peers)")
    add("--list", action="store_true", help="show the groups, workloads and usual sizes")
    add("--runs", type=_count, default=3, metavar="N", help="runs of each workload (default: 3)")
    add("--size", type=_count, metavar="N", help="in place of each workload's usual size")
    add("--seed", type=_seed, default=0, metavar="N", help='for the data, or "random" (default: 0)')
    add("--json", type=argparse.FileType("a"), metavar="FILE", help="append a line a workload")
    add("--timeout", type=_count, default=900, metavar="SECONDS", help="a run (default: 900)")
    add("--nodes", type=_count, metavar="N", help="for `tessel up` (default: mostly 4)")
    add("--slots", type=_count, metavar="N", help="for `tessel up` (default: mostly 4)")
    add("--heads", type=_count, metavar="N", help="for `tessel up`; 3 keeps records in etcd")
    add("--tls", action="store_true", help="for `tessel up`")
    add("--cluster", type=_folder, metavar="DIR", help="use this running cluster")
    return parser


def _count(text: str) -> int:
    if not text.isdecimal() or not int(text):
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number above 0")
    return int(text)


def _seed(text: str) -> int:
    if text.lower() == "random":
        return secrets.randbelow(10**6)
    if not text.isdecimal() or int(text) >= 10**9:
        raise argparse.ArgumentTypeError(f'{text!r} is neither "random" nor 0 to 999999999')
    return int(text)


def _folder(text: str) -> Path:
    return Path(text).absolute()


if __name__ == "__main__":
    sys.exit(main())
