"""Running code under the observer alone, and reading what it noted."""

import os
import subprocess
import sys
import textwrap

from tessel.undo.records import Log

_START = """
import os, subprocess, sys
from pathlib import Path
from tessel.intercept import observer
from tessel.intercept.layout import Head
from tessel.intercept.observer import paused
{setup}
observer.attach(RUN := {run!r})
for prefix in sys.prefix, sys.base_prefix, "/usr/", "/etc/":
    observer.exempt(prefix)
def set_head(field, value):
    with open(RUN + "/log", "r+b") as log:
        os.pwrite(log.fileno(), value.to_bytes(8, sys.byteorder), 8 * field)
"""


class Observed:
    def __init__(self, top):
        self.work, self.folder = top / "work", top / ".tessel-undo-0/job/run-0"
        self.work.mkdir()
        self.log = Log(str(self.folder / "log"))

    def __truediv__(self, name):
        return self.work / name

    def run(self, code, *, setup="", status=0):
        source = _START.format(run=str(self.folder), setup=setup) + textwrap.dedent(code)
        words = [sys.executable, "-c", source]
        done = subprocess.run(words, cwd=self.work, capture_output=True, text=True)
        assert done.returncode == status, done.stderr
        return done.stdout

    def records(self, kinds):
        return [each for each in self.log.records() if each.kind in kinds]

    def noted(self, kinds):
        """Return each record's kind and name."""
        return [(each.kind, os.path.basename(each.path)) for each in self.records(kinds)]

    def kept_bytes(self):
        return sum(item.stat().st_blocks * 512 for item in (self.folder / "items").iterdir())
