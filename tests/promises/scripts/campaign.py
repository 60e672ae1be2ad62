"""A small campaign in two stages, which the check stops, edits and runs again.

Whatever a task makes ends in a nonce, so a task that ran again shows. At each pause the script
reads a line of input, and fails if that says so.
"""

import os
import subprocess
import sys
from pathlib import Path

import tessel
from tessel import ReadDir, ReadFile, ReadWriteDir, ReadWriteFile, WriteFile, task

RUN_MODELS = True
MEMBERS = 3
RATE = 5


def stamp(text):
    return f"{text}~{os.urandom(6).hex()}\n"


@task
def model(folder: ReadWriteDir, forecast: WriteFile, rate):
    child = subprocess.run("echo $SCENARIO", shell=True, capture_output=True, text=True)
    setting = Path(folder, "input.nml").read_text().strip()
    Path(folder, "history.txt").write_text(stamp(f"{setting} {rate} {child.stdout.strip()}"))
    Path(forecast).write_text(stamp(f"forecast from {setting} at {rate}"))
    with open(Path(folder, "log.txt"), "a") as log:
        log.write(stamp("ran"))


@task
def deposit(account: ReadWriteFile, what):
    with open(account, "a") as file:
        file.write(line := stamp(what))
    return line


@task
def analyse(folder: ReadDir, forecast: ReadFile, plot: WriteFile):
    text = Path(folder, "history.txt").read_text() + Path(forecast).read_text()
    Path(plot).write_text(text := stamp(" and ".join(text.splitlines()) + " plotted"))
    return text


def pause(number):
    tessel.barrier()
    print("pause", number, flush=True)
    if sys.stdin.readline() == "fail\n":
        raise NameError("a typo in the plot")


# The first call goes here.
if RUN_MODELS:
    for member in range(MEMBERS):
        model(f"run{member}", f"forecast{member}.txt", RATE)
        print(tessel.sync(deposit("hours.txt", f"member {member}")), end="")
pause(1)
for member in range(MEMBERS):
    print(Path(f"run{member}/history.txt").read_text(), end="")
    caption = analyse(f"run{member}", f"forecast{member}.txt", f"plot{member}.txt")
    print(tessel.sync(caption), end="")
    print(tessel.sync(deposit("balance.txt", f"{member} at {RATE}")), end="")
    if member == 0:
        pause(2)
pause(3)
deposit("balance.txt", "closing")  # Only the script's end waits for this one.
