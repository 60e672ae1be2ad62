"""A day of edits under `tessel run --reuse`: `python -m bench.realistic.edits [--cluster DIR]`.

Each edit adds to the last. After each, the script runs in one folder under Tessel and in another
line by line, and both must print the same and leave the same files.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from bench.clusters import TESSEL
from bench.realistic.runs import ORACLE, run_in
from bench.realistic.table import SCRIPTS

EXAMPLES = SCRIPTS.parents[2] / "examples"
EDITS = "new title", "two more members", "a call at the top", "one parameter", "the analysis"
_AT_TOP = "@task\ndef greet():\n    return 'hello'\n\n\nprint(greet())\n"


@dataclass(frozen=True)
class Day:
    sources: Path
    words: list[str]
    edits: list[tuple[str, str]]  #: For each of `EDITS`: some text, and what takes its place.
    cleared: tuple[str, ...] = ()  #: Folders that the script needs to be gone.


def _at_top(line: str) -> tuple[str, str]:
    return line, _AT_TOP + line


DAYS = {
    "ensemble": Day(
        EXAMPLES,
        [],
        [
            ("Mean warming", "Average warming"),
            ("default=24", "default=26"),
            _at_top("for member in range(members):"),
            ("    state = spin", "    parameters['D'] += 0.01 * (member == 1)\n    state = spin"),
            ("ice_cover(daily).mean()", "ice_cover(daily + 1).mean()"),
        ],
    ),
    "members": Day(
        SCRIPTS,
        ["--size=12", "--steps=6"],
        [
            ("ensemble mean SST", "Mean SST"),
            ("range(args.size)", "range(args.size + 2)"),
            _at_top("field = np.zeros"),
            ("    state = spin", "    config['mixing'] += 0.01 * (member == 1)\n    state = spin"),
            ("np.load(history).mean(axis=0)", "np.load(history).max(axis=0)"),
        ],
    ),
    "fortran": Day(
        SCRIPTS,
        ["--size=12", "--steps=6"],
        [
            ("ensemble mean", "Mean"),
            ("range(args.size)", "range(args.size + 2)"),
            _at_top("ensemble_total = 0.0"),
            (
                "        archive =",
                "        params['feedback'] += 0.1 * (member == 1)\n        archive =",
            ),
            (
                "return basin.annual_means(history)",
                "return tuple(x / 2 for x in basin.annual_means(history))",
            ),
        ],
        ("archive", "run"),
    ),
    "netcdf": Day(
        SCRIPTS,
        ["--size=6", "--steps=6"],
        [
            ("multi-model mean", "Mean"),
            ("in range(args.size)", "in range(args.size + 2)"),
            _at_top('os.makedirs("raw"'),
            ("int(refinements[model])", "int(refinements[model]) + (model == 1)"),
            ('ds.tas.mean("year")', 'ds.tas.max("year")'),
        ],
    ),
}


def measure(name: str, day: Day, root: Path, cluster: list[str], scale: float) -> None:
    script = Path(shutil.copytree(day.sources, root / "sources"), f"{name}.py")
    # The netCDF script draws a number for each model.
    script.write_text(script.read_text().replace("8], args.size,", "8], 99,"))
    ours, theirs, report = root / "tessel" / "work", root / "plain" / "work", root / "report.json"
    words = [*day.words, f"--scale={scale}"] if day.words else []
    for label, (old, new) in [("first run", ("", "")), *zip(EDITS, day.edits, strict=True)]:
        text = script.read_text()
        assert old in text, old
        script.write_text(text.replace(old, new, 1))
        for folder in ours, theirs:
            folder.mkdir(parents=True, exist_ok=True)
            for cleared in day.cleared:
                shutil.rmtree(folder / cleared, ignore_errors=True)
        command = [*TESSEL, "run", *cluster, "--reuse", "--quiet", "--report", report, script]
        run = run_in([*command, *words], ours, {}, None)
        plain = [sys.executable, script, *day.words, *["--scale=0"] * bool(words)]
        run.answer.check(run_in(plain, theirs, {"PYTHONPATH": str(ORACLE)}, None).answer)
        figures = json.loads(report.read_text())
        print(
            f"{name:9}{label:18}{figures['executed']:5} of{figures['submitted']:5} calls ran,"
            f"{run.seconds:6.1f} s,{figures['stored_peak_bytes'] / 1e6:6.0f} MB stored",
            *ours.with_name("stderr").read_text().replace(f"{script.parent}/", "").splitlines(),
            sep="\n    ",
            flush=True,
        )
    subprocess.run([*TESSEL, "discard", *cluster, script], cwd=ours, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", default=list(DAYS), help=", ".join(DAYS))
    parser.add_argument("--cluster", type=Path, help="default: an embedded one")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies every sleep")
    given = parser.parse_args()
    cluster = ["--cluster", str(given.cluster.resolve())] if given.cluster else []
    for name in given.scripts:
        with tempfile.TemporaryDirectory(prefix="edits-") as root:
            measure(name, DAYS[name], Path(root), cluster, given.scale)


if __name__ == "__main__":
    main()
