"""A story of a drawn program, scripts/study.py. It is recorded as a `study` event."""

import contextlib
import json
import shutil
import sqlite3
import tempfile
from pathlib import Path

from tests.promises.folders import describe_files, glimpse
from tests.promises.jobs import SCRIPTS
from tests.promises.scripts.marks import pack
from tests.promises.stories import Story
from tests.promises.testbed import await_recovery
from tests.support.scripts import ORACLE, write_files

_SIZES = {"input.bin": 5000, "big.bin": 1_500_000, "state.bin": 400_000, "settings.bin": 200}
_SIZES |= {"old/r00000.bin": 300_000, "old/grid.bin": 600_000}
_SIZES |= {f"inbox/{number:02}.bin": 100 for number in range(40)}


def _furnish(folder):
    write_files(folder, {name: pack("first", size) for name, size in _SIZES.items()})
    write_files(folder, dict.fromkeys(["journal.txt", "rows.txt", "diary.txt"], "heading\n"))
    with contextlib.closing(sqlite3.connect(folder / "table.db")) as database:
        database.execute("create table rows (text)")


class Study(Story):
    kind = "study"

    def __init__(self, desk, history, plot, nonces):
        super().__init__(desk, history, " ".join([plot, nonces, *desk.args]))
        for module in "marks.py", "mixed.py", "versions.py":
            shutil.copy(SCRIPTS / module, desk.root)
        _furnish(self.folder)
        settings = {"HISTORY": "", "JOB": "", "RUN": "1", "NONCES": nonces}
        desk.env |= {f"PROMISES_{key}": value for key, value in settings.items()}
        desk.env["TESSEL_IGNORE_ENV"] = "PROMISES_FAIL"
        self._report = desk.root / "report.json"

    def fail_from(self, call):
        """Have a task fail from this call on, or with 0 never. Say so before the first run."""
        desk = self.desk
        desk.env["PROMISES_FAIL"] = str(call)
        with tempfile.TemporaryDirectory(dir=desk.root.parent) as name:
            _furnish(folder := Path(name))
            env = desk.env | {"PROMISES_RUN": "0"}
            true = ORACLE.run(folder, desk.script, args=desk.args, env=env)
            assert "licence server" in true.stderr if call else not true.status, str(true)
            self._oracle = {"status": true.status, "stdout": true.stdout, "stderr": true.stderr}
            self._oracle["files"] = describe_files(folder)

    def start(self, *options):
        self._report.unlink(missing_ok=True)
        is_dry = "--dry-run" in options
        self.desk.options = options if is_dry else [f"--report={self._report}", *options]
        super().start(oracle=False)
        self.run |= {"oracle": self._oracle, "dry": is_dry}

    def reach_share(self, share):
        size = share * len(self._oracle["stdout"])
        await_recovery(
            lambda: len(self.stdout) > size or not self.running, f"{self.record['name']} to print"
        )

    def end(self):
        """After a signal, the watcher may still be putting files back."""
        run = super().end()
        run["files"] = glimpse(self.folder)["files"] if run["harm"] else describe_files(self.folder)
        if not (run["status"] or run["dry"]):
            run["skipped"] = json.loads(self._report.read_text())["skipped"]
        return run
