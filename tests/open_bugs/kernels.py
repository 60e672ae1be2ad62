"""Drives Jupyter kernels as a Jupyter server does. See `notebook` in scripts/notebook.bash."""

import atexit
import os
import subprocess
import sys
import textwrap
import time
from pathlib import Path
from typing import NamedTuple

from jupyter_client import KernelManager

CONTROL = bool(sys.argv[2])
os.environ["IPYTHONDIR"] = os.path.abspath("../ipython")
os.environ["JPY_SESSION_NAME"] = os.path.abspath("study.ipynb")


class Cell(NamedTuple):
    out: str
    notices: str
    error: str
    pictures: int

    @property
    def is_refused(self):
        return self.error.startswith("TaskMisuse") or "tessel" in self.error.lower()


class Kernel:
    def __init__(self, log=subprocess.DEVNULL):
        self.manager = KernelManager()
        self.manager.start_kernel(stdout=log, stderr=log)
        atexit.register(lambda: self.manager.has_kernel and self.kill())
        self.client = self.manager.client()
        self.client.start_channels()
        self.client.wait_for_ready(60)

    def run(self, code, interrupt_after=None):
        sent = self.client.execute(textwrap.dedent(code).strip(), stop_on_error=False)
        if interrupt_after:
            time.sleep(interrupt_after)
            self.manager.interrupt_kernel()
        text, error, pictures = {"stdout": "", "stderr": ""}, "", 0
        while True:
            message = self.client.get_iopub_msg(timeout=140)
            kind, content = message["msg_type"], message["content"]
            if kind == "stream":
                text[content["name"]] += content["text"]
            elif kind == "error":
                error = f"{content['ename']}: {content['evalue']}"
            elif kind == "display_data":
                pictures += "image/png" in content["data"]
            elif (
                message["parent_header"].get("msg_id") == sent
                and content.get("execution_state") == "idle"
            ):
                return Cell(text["stdout"].strip(), text["stderr"], error, pictures)

    def must(self, code):
        cell = self.run(code)
        assert not cell.error, cell.error
        return cell.out

    def shut_down(self):
        """What the Restart and Shut Down buttons do."""
        self.client.stop_channels()
        self.manager.shutdown_kernel()
        time.sleep(2)

    def kill(self):
        self.client.stop_channels()
        self.manager.shutdown_kernel(now=True)
        time.sleep(2)


def text_of(path):
    return Path(path).read_text() if os.path.exists(path) else None


def await_files(*paths):
    for _ in range(600):
        if all(map(os.path.exists, paths)):
            return time.sleep(1)
        time.sleep(0.1)
    raise TimeoutError(paths[0])


def verdict(is_right, text):
    print("RIGHT:" if is_right else "FAULT:", " ".join(text.split())[:400])
    sys.exit(10 if is_right else 11)


exec(Path(sys.argv[1]).read_text())
