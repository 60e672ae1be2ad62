"""What the undo log adds to making a folder, writing a small file and renaming it.

python -m bench.undo_log FOLDER
"""

import os
import sys
import tempfile
import time

from tessel.intercept import observer

ROUNDS = 5000


def microseconds(folder: str) -> float:
    os.chdir(folder)
    began = time.perf_counter()
    for number in range(ROUNDS):
        os.mkdir(f"{number}")
        with open(f"{number}/draft", "w") as file:
            file.write("x" * 100)
        os.rename(f"{number}/draft", f"{number}/final")
    return (time.perf_counter() - began) / ROUNDS * 1e6


def main(folder: str) -> None:
    for _ in range(5):
        with tempfile.TemporaryDirectory(dir=folder) as top:
            for name in "plain", "logged":
                os.mkdir(f"{top}/{name}")
            plain = microseconds(f"{top}/plain")
            observer.attach(f"{top}/.tessel-undo-0/job/run-0")
            logged = microseconds(f"{top}/logged")
            observer.detach()
            print(f"plain {plain:.0f} µs, logged {logged:.0f} µs: {logged / plain:.2f} times")


if __name__ == "__main__":
    main(os.path.realpath(sys.argv[1]))
