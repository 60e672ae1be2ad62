"""What the harness does around a script: watch the cluster, inject a fault or measure a limit."""

import contextlib
import os
import signal
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import psutil

from bench.clusters import live_nodes
from bench.trial import Figures, Script, Trial
from tessel.cli.survey import NodeState

_SAMPLE_SECONDS = 0.25
_STATUS_SECONDS = 2.0  # For the nodes' latest figures to reach the heads.
_FAULT_AFTER_SECONDS = 2.0
_RUNNING_SECONDS = 0.01  # At a time, for a slow node.
_DISK_WRITERS = 16
_COPIES = 2


def plain(trial: Trial) -> Figures:
    with trial.start() as script:
        return trial.finish(script)


def whole_process(trial: Trial) -> Figures:
    """Time `python script.py` from its launch to its exit."""
    began = time.perf_counter()
    with trial.start() as script:
        trial.check(script)
        return {"wall_s": time.perf_counter() - began}


def watched(trial: Trial) -> Figures:
    """Compare the peaks of stored bytes and master memory in the run's second and last quarters."""
    stored, memory = [], []
    with trial.start() as script:
        for _ in _while_timed(script, _SAMPLE_SECONDS):
            stored.append(sum(node.stored_bytes for node in _nodes(trial)))
            memory.append(_resident_bytes(script.process.pid))
        figures = trial.finish(script)
    quarter = len(stored) // 4
    if not quarter:
        raise script.failure("the run was too short to watch; raise --size")
    for name, samples in ("stored", stored), ("master", memory):
        figures[f"{name}_early_mb"] = max(samples[quarter : 2 * quarter]) / 1e6
        figures[f"{name}_late_mb"] = max(samples[-quarter:]) / 1e6
    return figures


def resumed(trial: Trial) -> Figures:
    """Kill the script when all its tasks are done, and time the whole of its second run."""
    with trial.start(hold=True) as script:
        first = script.wait_for("finished")
    began = time.perf_counter()
    figures = plain(trial)
    report = trial.report()
    return {
        "first_run_s": first["wall_s"],
        "resume_s": time.perf_counter() - began,
        "skipped": report["skipped"],
        "executed": report["executed"],
        "master_peak_mb": figures["master_peak_mb"],
    }


def run_again(trial: Trial) -> Figures:
    """Run with every task's time changed by a hair, and then as usual, so that all run again."""
    settings = trial.settings | {"seconds": 1.001 * trial.settings["seconds"]}
    first = plain(replace(trial, settings=settings))
    return plain(trial) | {"first_run_s": first["wall_s"]}


def beside_disk(trial: Trial) -> Figures:
    """Compare the rate of outputs with what this disk can take, as two synced copies."""
    writes = _COPIES * trial.settings["size"]
    limit = _disk_mb_per_s(trial.folder, writes, trial.settings["output_bytes"]) / _COPIES
    figures = plain(trial)
    share = 100 * figures["output_mb_per_s"] / limit
    return figures | {"disk_limit_mb_per_s": limit, "share_of_limit_pct": share}


def counting_copies(trial: Trial) -> Figures:
    """Count how many copies of the hot version each node sends."""
    before = {node.name: node.sent_bytes for node in _nodes(trial)}
    figures = plain(trial)
    copies = {
        node.name: (node.sent_bytes - before[node.name]) / trial.settings["version_bytes"]
        for node in _nodes(trial)
    }
    figures |= {f"copies_sent_by_{name}": sent for name, sent in copies.items()}
    return figures | {"most_copies_sent": max(copies.values()), "copies_sent": sum(copies.values())}


def counting_bytes(trial: Trial) -> Figures:
    """Compare the bytes that nodes send with those that the workload says that it makes."""
    before = sum(node.sent_bytes for node in _nodes(trial))
    figures = plain(trial)
    time.sleep(_STATUS_SECONDS)
    sent = sum(node.sent_bytes for node in _nodes(trial)) - before
    return figures | {"sent_over_made": sent / 1e6 / figures["made_mb"]}


def through_script(trial: Trial) -> Figures:
    """Add the bytes of files that passed through the script's machine, if the release says."""
    figures, carried = plain(trial), trial.report().get("script_file_bytes")
    return figures if carried is None else figures | {"through_script_mb": carried / 1e6}


def killing_a_relay(trial: Trial) -> Figures:
    """Kill the first node seen passing on the hot version, of those that began without it."""
    size = trial.settings["version_bytes"]
    with trial.start() as script:
        script.wait_for("started")
        holders = sorted(_nodes(trial), key=lambda node: node.stored_bytes)[-_COPIES:]
        spared = {node.name for node in holders}
        for _ in _while_timed(script, 0.02):
            for node in _nodes(trial):
                if node.name not in spared and size / 100 < node.sent_bytes < size:
                    _signal(_processes(node), signal.SIGKILL)
                    return trial.finish(script)
        raise script.failure("no node was caught relaying, so none was killed")


def killing_a_node(trial: Trial) -> Figures:
    return _with_fault(trial, signal.SIGKILL)


def silencing_a_node(trial: Trial) -> Figures:
    """Freeze a node and its workers, which leaves their connections open."""
    return _with_fault(trial, signal.SIGSTOP)


def slowing_a_node(trial: Trial) -> Figures:
    """Stop a node and its workers for nine tenths of the time."""
    return _with_drag(trial, first=0)


def slowing_its_workers(trial: Trial) -> Figures:
    """The same for the workers alone, so that tasks just take ten times longer there."""
    return _with_drag(trial, first=1)


def _with_drag(trial: Trial, first: int) -> Figures:
    with trial.start() as script:
        script.wait_for("started")
        nodes = _nodes(trial)
        node = nodes[trial.settings["seed"] % len(nodes)]
        assert node.pid is not None
        while script.running() and script.announced("finished") is None:
            victims = list(_family(node.pid))[first:]
            try:
                _signal(victims, signal.SIGSTOP)
                time.sleep(9 * _RUNNING_SECONDS)
            finally:
                _signal(victims, signal.SIGCONT)
            time.sleep(_RUNNING_SECONDS)
        return trial.finish(script)


def _with_fault(trial: Trial, fault: signal.Signals) -> Figures:
    with trial.start() as script:
        script.wait_for("started")
        time.sleep(_FAULT_AFTER_SECONDS)
        nodes = _nodes(trial)
        victims = _processes(nodes[trial.settings["seed"] % len(nodes)])
        if script.announced("finished") is not None:
            raise script.failure("the run ended before the fault; raise --size")
        try:
            _signal(victims, fault)
            return trial.finish(script)
        finally:
            _signal(victims, signal.SIGKILL)


def _nodes(trial: Trial) -> list[NodeState]:
    assert trial.cluster is not None
    return live_nodes(trial.cluster)


def _while_timed(script: Script, interval: float) -> Iterator[None]:
    script.wait_for("started")
    while script.running() and script.announced("finished") is None:
        yield
        time.sleep(interval)


def _processes(node: NodeState) -> list[psutil.Process]:
    assert node.pid is not None
    process = psutil.Process(node.pid)
    return [process, *process.children(recursive=True)]


def _family(pid: int) -> Iterator[psutil.Process]:
    """Quicker than `_processes`, which looks at every process on the machine."""
    with contextlib.suppress(psutil.NoSuchProcess, OSError):
        yield psutil.Process(pid)
        for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
            yield from _family(int(child))


def _signal(processes: list[psutil.Process], number: signal.Signals) -> None:
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _resident_bytes(pid: int) -> int:
    """Return the memory of a script and its master, or 0 if they have just ended."""
    try:
        script = psutil.Process(pid)
        return sum(process.memory_info().rss for process in [script, *script.children()])
    except psutil.NoSuchProcess:
        return 0


def _disk_mb_per_s(folder: Path, files: int, size: int) -> float:
    content = os.urandom(size)

    def write(path: Path) -> None:
        with path.open("wb") as file:
            file.write(content)
            file.flush()
            os.fdatasync(file.fileno())

    with (
        tempfile.TemporaryDirectory(dir=folder) as probe,
        ThreadPoolExecutor(_DISK_WRITERS) as pool,
    ):
        began = time.perf_counter()
        list(pool.map(write, [Path(probe, str(number)) for number in range(files)]))
        return files * size / 1e6 / (time.perf_counter() - began)
