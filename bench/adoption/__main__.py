"""Time the turns of a loop whose tasks scouts have all had run, and check what it prints.

If fewer calls are promised than adopted, the script has caught up with its scout: raise --seconds.
With `--seconds 0` the time is that of the whole path, from the scout's call to the script's.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCRIPT = Path(__file__).with_name("turns.py")
ORACLE = Path(__file__).parents[2] / "tests" / "oracle"
TESSEL = Path(sys.executable).with_name("tessel")
TURNS = {"number": 3000, "files": 600}


def run(words, **variables):
    with tempfile.TemporaryDirectory() as folder:
        how = {"cwd": folder, "env": os.environ | variables, "capture_output": True, "text": True}
        return subprocess.run(list(map(str, words)), check=True, **how)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=8, help="that scouts get for their work")

    options = parser.parse_args()
    for shape, turns in TURNS.items():
        expected = run([sys.executable, SCRIPT, shape, turns, 0], PYTHONPATH=str(ORACLE))
        with tempfile.NamedTemporaryFile() as report:
            words = [TESSEL, "run", "--report", report.name]
            got = run([*words, SCRIPT, shape, turns, options.seconds], TESSEL_AHEAD="1")
            counts = json.loads(Path(report.name).read_text())
        assert got.stdout == expected.stdout, f"{shape} has printed something else"
        plain, ours = (json.loads(find_figures(each.stderr)) for each in (expected, got))
        print(
            f"{shape}: {ours['wall']:.3f} ms a turn, {ours['cpu']:.3f} of CPU,"
            f" {plain['wall']:.3f} in plain Python; of {turns} calls,"
            f" {counts['ahead: adopted']} adopted and {counts.get('ahead: promised', 0)} promised"
        )


def find_figures(errors):
    return next(line for line in errors.splitlines() if line.startswith("{"))


if __name__ == "__main__":
    main()
