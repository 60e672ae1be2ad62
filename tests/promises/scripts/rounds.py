"""Adds one block of random lines to notes.txt, and leaves copies of them in files and a folder."""

import os
from pathlib import Path

import tessel

LINES = 4


@tessel.task
def draw(number):
    return f"{number} {os.urandom(8).hex()}\n"


@tessel.task
def extend(notes: tessel.ReadWriteFile, copy: tessel.WriteFile, folder: tessel.WriteDir, line):
    with open(notes, "a") as file:
        file.write(line)
    Path(copy).write_text(line)
    os.makedirs(folder, exist_ok=True)
    Path(folder, "copy.txt").write_text(line)


for number in range(LINES):
    line = draw(number)
    extend("notes.txt", f"copy{number}.txt", f"folder{number}", line)
    if number % 2 == 0:
        tessel.sync(["notes.txt", f"folder{number}"])
    print(line, end="", flush=True)
