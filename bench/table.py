"""Every workload: its script in `workloads/`, its usual size and the cluster that it runs on."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import Any

from bench import drivers
from bench.trial import Figures, Trial

TENFOLD = "-10x"
_FAULTS = drivers.killing_a_node, drivers.silencing_a_node, drivers.killing_a_relay
_DRAGS = drivers.slowing_a_node, drivers.slowing_its_workers


@dataclass(frozen=True)
class Workload:
    name: str
    script: str
    size: int
    about: str  #: What it runs. N is the size.
    settings: dict[str, Any] = field(default_factory=dict)
    driver: Callable[[Trial], Figures] = drivers.plain
    nodes: int = 4
    slots: int = 4
    up_options: tuple[str, ...] = ()
    run_options: tuple[str, ...] = ()

    @property
    def embedded(self) -> bool:
        return self.driver is drivers.whole_process

    @property
    def needs_own_cluster(self) -> bool:
        return self.embedded or bool(self.up_options) or self.driver in _FAULTS + _DRAGS


def _both_sizes(usual: Workload) -> list[Workload]:
    return [usual, replace(usual, name=usual.name + TENFOLD, size=10 * usual.size)]


def _waves(label: str, tasks_a_slot: float) -> list[Workload]:
    about = f"N synced waves of {tasks_a_slot} tasks of 0.5 s a slot, on 16 nodes"
    settings = {"tasks_a_slot": tasks_a_slot, "seconds": 0.5}
    calm = Workload(f"waves-{label}", "waves", 10, about, settings, nodes=16, slots=2)
    return [
        calm,
        replace(calm, name=f"{calm.name}-slow", about="the same, and a node is ten times slower",
                driver=drivers.slowing_a_node),
        replace(calm, name=f"{calm.name}-slow-tasks", about="the same, for its workers alone",
                driver=drivers.slowing_its_workers),
    ]  # fmt: skip


def _ensemble(milliseconds: int, steps: int) -> Workload:
    about = f"64 chains of N steps of {milliseconds} ms, with 80 kB states"
    settings = {"members": 64, "seconds": milliseconds / 1e3}
    return Workload(f"ensemble-{milliseconds}ms", "ensemble", steps, about, settings)


def _stepping(label: str, steps: int, seconds: float, members: int = 1) -> Workload:
    about = f"{members} x slots members, of N steps of {seconds} s that write a 13 MB state out"
    settings = {"members_a_slot": members, "state_bytes": 13_000_000, "seconds": seconds}
    return Workload(
        f"stepping-{label}",
        "stepping",
        steps,
        about,
        settings,
        drivers.counting_bytes,
        nodes=8,
        slots=2,
    )


def _folding(label: str, updates: int, field_bytes: int) -> Workload:
    about = f"N updates of {field_bytes:,} bytes, which all wait for the first"
    settings = {"field_bytes": field_bytes}
    return Workload(f"folding-{label}", "folding", updates, about, settings, nodes=7, slots=2)


def _summing(name: str, members: int, *, by_year: bool = False) -> Workload:
    total = "its year's row" if by_year else "one total"
    about = f"{members} members a slot, of N steps of 0.3 s that each add a 2 MB field to {total}"
    settings = {"members_a_slot": members, "field_bytes": 2_000_000, "seconds": 0.3}
    settings["by_year"] = by_year
    return Workload(name, "summing", 10, about, settings, drivers.counting_bytes, nodes=8, slots=8)


def _growing(name: str, how: str, seconds: float, **more: Any) -> Workload:
    about = f"a member a slot, whose kept {how} gains 4 MB in each of N steps of {seconds} s"
    settings = {"members_a_slot": 1, "step_bytes": 4_000_000, "seconds": seconds}
    settings |= {"is_one_file": False, "limit": None} | more
    return Workload(name, "growing", 16, about, settings, drivers.counting_bytes, slots=2)


def _path(name: str, size: int, about: str) -> list[Workload]:
    return _both_sizes(Workload(name, "paths", size, about, {"path": name.replace("-", "_")}))


def _under(usual: Workload, label: str, *up_options: str) -> Workload:
    about = f"{usual.name}, with {label}"
    return replace(usual, name=f"{usual.name}-{label.lower()}", about=about, up_options=up_options)


# fmt: off
_FLAT = Workload("flat", "flat", 100_000, "N independent tiny tasks, and one sync of them all")
# With run-ahead, most results would be there before their calls, and no trip would be timed.
_ROUNDTRIP = Workload("roundtrip", "roundtrip", 500, "one task and its sync, N times",
                      {"runs_ahead": False})
_OUTPUTS = Workload("outputs-objects", "outputs", 200, "N outputs of 13 MB, as objects",
                    {"output_bytes": 13_000_000, "as_files": False}, drivers.beside_disk)
_BACKLOG = Workload("backlog", "members", 3_000_000, "N member-major calls that cannot run yet",
                    {"seconds": 1 / 60_000})
_HOT = Workload("hot-version", "hot_version", 4000, "N readers of one 2 GB version, on 16 nodes",
                {"version_bytes": 2 * 10**9, "seconds": 0.05}, drivers.counting_copies,
                nodes=16, slots=4)
_CALM = Workload("recovery-calm", "recovery", 120, "32 members, synced after each of N 50 ms steps",
                 {"seconds": 0.05})

GROUPS: dict[str, list[Workload]] = {
    "peers": [
        *_both_sizes(_FLAT),
        Workload("chain", "chain", 100_000, "N links that each return a new small dict",
                 {"in_place": False}),
        _ensemble(50, 26), _ensemble(5, 240), _ensemble(1, 1000), _ensemble(0, 2000),
        Workload("stencil", "stencil", 1000, "N rows of 16 cells of 1 ms", {"seconds": 0.001}),
        Workload("broadcast", "broadcast", 400, "N tasks that each sum one 512 MB array"),
        _ROUNDTRIP,
        Workload("startup", "startup", 1, "a whole one-task script, embedded",
                 driver=drivers.whole_process),
    ],
    "scheduling": [
        Workload("heavy-tail", "heavy_tail", 25,
                 "96 chains of N steps of 20 ms to 2 s, with Zipf-popular inputs",
                 {"seconds": 0.02}),
        Workload("heavy-tail-again", "heavy_tail", 25, "the same, under --reuse after an edit",
                 {"seconds": 0.02, "warm_up": False}, drivers.run_again, run_options=("--reuse",)),
        Workload("equal-chains", "ensemble", 100, "24 chains of N steps of 50 ms",
                 {"members": 24, "seconds": 0.05}),
        Workload("file-chains", "file_chains", 50,
                 "64 chains of N steps of 50 ms, each of which keeps an 80 kB file",
                 {"members": 64, "seconds": 0.05}),
        Workload("halo", "halo", 500, "16 tiles of 2 MB that swap edges, for N steps of 5 ms",
                 {"seconds": 0.005}),
        Workload("shared-mean", "shared_mean", 500,
                 "32 members that read their mean, for N steps of 2 ms", {"seconds": 0.002}),
        Workload("overwrite", "overwrite", 160,
                 "one buffer and one path, each written and read N times by 250 ms tasks",
                 {"seconds": 0.25}),
        Workload("own-files", "undeclared", 3200, "N tasks of 50 ms that name their own files",
                 {"seconds": 0.05, "steps": 1}),
        Workload("own-restarts", "undeclared", 3200, "the same, read along chains of 100",
                 {"seconds": 0.05, "steps": 100}),
        Workload("chain-in-place", "chain", 100_000, "N read-writes of one small dict",
                 {"in_place": True}),
        Workload("chain-100mb", "large_chain", 100_000, "N small updates of one 100 MB array"),
        Workload("accumulate", "accumulate", 100_000, "N Accumulate tasks of 50 ms, on 64 slots",
                 {"seconds": 0.05}, slots=16),
    ],
    "submission": [
        Workload("call-cost", "call_cost", 10_000, "N calls with each kind of argument"),
        Workload("library-arguments", "library_arguments", 200,
                 "N calls with each of two datasets, a frame and a list of dicts"),
        Workload("own-python", "own_python", 200_000, "N turns of four loops that call no task"),
        Workload("submit", "members", 3_000_000, "N tiny member-major calls", {"seconds": 0}),
        _BACKLOG,
        replace(_BACKLOG, name="backlog-32mb", about="the same, with --window 32MB",
                run_options=("--window", "32MB")),
        Workload("steady", "steady", 1500, "64 coupled chains of N 1 ms steps, with --window 1MB",
                 {"seconds": 0.001}, drivers.watched, run_options=("--window", "1MB")),
    ],
    "data": [
        _OUTPUTS,
        replace(_OUTPUTS, name="outputs-files", about="N outputs of 13 MB, as files",
                settings=_OUTPUTS.settings | {"as_files": True}),
        Workload("kept-files", "kept", 20, "N tasks of 1 s a slot, each with a 13 MB file to keep",
                 {"output_bytes": 13_000_000, "seconds": 1}, drivers.through_script),
        _HOT,
        Workload("hot-file", "hot_file", 4, "each slot reads one 256 MB file N times",
                 {"file_bytes": 256_000_000, "seconds": 0.5}, drivers.counting_bytes),
        _growing("growing-directory", "directory", 2.5),
        _growing("growing-directory-stored", "directory is stored, and", 0.5, limit=600),
        _growing("growing-file-stored", "file is stored, and", 0.5, limit=600, is_one_file=True),
        Workload("large-input-directory", "input_directory", 20_000,
                 "1,000 tasks that each read one file of a ReadDir of N"),
        _stepping("short", 40, 0.1), _stepping("medium", 40, 2.5), _stepping("long", 20, 15),
        _stepping("crowded", 10, 2.5, members=2),
        _summing("summing", 4), _summing("summing-by-year", 4, by_year=True),
        _summing("summing-once", 1),
        _folding("13mb", 896, 13_000_000), _folding("1mb", 6400, 1_000_000),
        _folding("2kb", 64_000, 2008),
        Workload("producers", "producers", 5120,
                 "N blocks of 1 MB, made ten times faster than read, in 256 MB of store",
                 {"seconds": 0.002}, up_options=("--store-size", "64MB")),
    ],
    "faults": [
        _CALM,
        replace(_CALM, name="recovery-killed", about="the same, and a node is killed",
                driver=drivers.killing_a_node),
        replace(_CALM, name="recovery-silent", about="the same, and a node goes silent",
                driver=drivers.silencing_a_node),
        replace(_CALM, name="recovery-slow", about="the same, and a node is ten times slower",
                driver=drivers.slowing_a_node),
        *_waves("narrow", 0.75), *_waves("full", 1), *_waves("wide", 4),
        replace(_HOT, name="hot-version-killed", about="hot-version, and a relaying node is killed",
                driver=drivers.killing_a_relay),
        # A warm-up's number of tasks depends on timing, so a second run could not skip past it.
        Workload("resume", "members", 3_000_000, "a second run, with N chained tasks done",
                 {"seconds": 0, "warm_up": False}, drivers.resumed),
        Workload("resume-flat", "flat", 3_000_000, "a second run, with N independent tasks done",
                 {"warm_up": False}, drivers.resumed),
    ],
    "paths": [
        *_path("read", 10_000, "N reads of an array that the script keeps changing"),
        *_path("write", 10_000, "N overwrites of one array, each with a reader"),
        *_path("read-write", 10_000, "one update to each of N arrays"),
        *_path("views", 2000, "one update to each of an array's N rows"),
        *_path("accumulate-keys", 10_000, "N keys added to one dict"),
        *_path("input-files", 2000, "N small files from the script, each with a reader"),
        *_path("output-files", 2000, "N small files that end up on the script's disk"),
        *_path("scratch-files", 2000, "N small scratch files, and one task that reads them all"),
        *_path("read-write-file", 2000, "N updates of one file"),
        *_path("directories", 500, "N directories of 10 files, each written, updated and read"),
        *_path("large-directory", 2000, "one directory of N files, updated, read and synced"),
        *_path("directory-parts", 2000, "one directory of N files, each with a reader"),
        *_path("opened-files", 500, "N small files, which the script opens one by one"),
        *_path("used-futures", 10_000, "N futures, which the script uses one by one"),
        *_path("put", 1000, "N puts of 80 kB, each with a reader"),
        *_path("many-inputs", 10_000, "one task with N futures as inputs"),
        *_path("chatty", 10_000, "N tasks that each print 10 lines"),
    ],
    "services": [
        *_both_sizes(_under(_FLAT, "etcd", "--heads", "3")),
        *_both_sizes(_under(_ROUNDTRIP, "etcd", "--heads", "3")),
        *_both_sizes(_under(_FLAT, "TLS", "--tls")),
        *_both_sizes(_under(_ROUNDTRIP, "TLS", "--tls")),
        _under(_OUTPUTS, "TLS", "--tls"),
    ],
}
# fmt: on

WORKLOADS = [workload for group in GROUPS.values() for workload in group]
