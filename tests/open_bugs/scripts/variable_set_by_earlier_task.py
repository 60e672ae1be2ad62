"""One task sets an environment variable, and a later task's program reads it."""

import ctypes
import subprocess

from tessel import sync, task


@task
def choose():
    ctypes.CDLL(None).setenv(b"CASE", b"4xCO2", 1)  # As a compiled library would.


@task
def run():
    return subprocess.run("echo $CASE", shell=True, capture_output=True, text=True).stdout


sync(choose())
print(set(sync([run() for _ in range(8)])))
