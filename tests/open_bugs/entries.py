"""The entry at the head of each open bug's script. See README.md here."""

from dataclasses import dataclass
from itertools import takewhile
from pathlib import Path

FOLDER = Path(__file__).with_name("scripts")
KINDS = (
    "Lost data",
    "Wrong answers",
    "Proven limits",
    "Security",
    "Hangs, crashes, stopped jobs and slowness",
    "Correct scripts that are refused",
)


@dataclass(frozen=True)
class Entry:
    script: Path
    kind: str
    text: str
    symptom: str
    is_steady: bool


def read_entry(script):
    head = takewhile(lambda line: line.startswith("#: "), script.read_text().splitlines())
    lines = [line.removeprefix("#: ") for line in head]
    if len(lines) < 3 or lines[0] not in KINDS or not lines[-1].startswith("Shows: "):
        raise ValueError(f"{script} does not begin with an entry. See {FOLDER.parent}/README.md.")
    is_steady = not lines[-2].startswith("Varies: ")
    text = " ".join(lines[1 : -1 if is_steady else -2])
    return Entry(script, lines[0], text, lines[-1].removeprefix("Shows: "), is_steady)


def read_entries():
    return [read_entry(path) for path in sorted(FOLDER.iterdir()) if path.suffix in (".py", ".sh")]
