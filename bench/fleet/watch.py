"""Looking at the cluster, and at this machine's scripts, while a row runs."""

import contextlib
import shutil
import sys
import tempfile
import threading
import time

import psutil

from tessel.cli.survey import survey
from tessel.net.cluster import Cluster


class Watch:
    """Prints a line now and then. `sent` counts lost nodes' bytes too, up to the last look."""

    def __init__(self, cluster, seconds):
        self.samples, self._used = [], shutil.disk_usage(tempfile.gettempdir()).used
        self._cluster, self._seconds = Cluster(cluster), seconds
        self._first, self._last, self._began = {}, {}, time.time()
        self._ended, self._thread = threading.Event(), threading.Thread(target=self._watch)

    def __enter__(self):
        self._look()
        self._first = dict(self._last)
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._ended.set()
        self._thread.join()
        self._look()

    @property
    def sent(self):
        return sum(count - self._first.get(node, 0) for node, count in self._last.items())

    def _watch(self):
        while not self._ended.wait(self._seconds):
            try:
                sample = self._look()
            except Exception as error:  # As while the heads elect a leader. The row goes on.
                print(f"no sample: {error!r}", file=sys.stderr)
                continue
            self.samples.append(sample)
            print(*(f"{name}={value}" for name, value in sample.items()), file=sys.stderr)

    def _look(self):
        state = survey(self._cluster)
        nodes = [node for node in state.nodes if node.ready]
        self._last |= {(node.name, node.pid): node.sent_bytes for node in nodes}
        cores = sum(node.cores for node in nodes)
        return {
            "s": round(time.time() - self._began),
            "nodes": len(nodes),
            "busy_pct": round(100 * sum(node.busy_cores for node in nodes) / max(1, cores)),
            "submitted": sum(job.submitted for job in state.jobs),
            "done": sum(job.done for job in state.jobs),
            "stored_gb": round(sum(node.stored_bytes for node in nodes) / 1e9, 1),
            "fullest_gb": round(max((node.stored_bytes for node in nodes), default=0) / 1e9, 1),
            "sent_gb": round(self.sent / 1e9, 1),
            "tmpdir_mb": (shutil.disk_usage(tempfile.gettempdir()).used - self._used) // 10**6,
            **self._own_processes(),
        }

    def _own_processes(self):
        figures = dict.fromkeys(["script_mb", "master_mb", "script_cpu_s", "master_cpu_s"], 0)
        for script in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if "--report" in script.cmdline():
                    masters = [("master", child) for child in script.children()]
                    for role, process in ("script", script), *masters:
                        figures[f"{role}_mb"] += process.memory_info().rss // 10**6
                        figures[f"{role}_cpu_s"] += round(sum(process.cpu_times()[:2]))
        return figures
