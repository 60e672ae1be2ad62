"""What `--check` has to say. A *fault* fails the check. A *note* is about something that works."""

import re
import sys
from types import FrameType

from tessel.usercode.gating import sources


def place_of(frame: FrameType | None) -> str:
    while frame is not None and not sources.is_users(frame.f_code.co_filename):
        frame = frame.f_back
    return f"tessel: {frame.f_code.co_filename}, line {frame.f_lineno}: " if frame else ""


class Findings:
    def __init__(self) -> None:
        self.faults = self.reports = 0  #: The second counts repeats too.
        self.caller: FrameType | None = None  #: Of the task that is running.
        self._said: set[str] = set()

    def fault(self, problem: str, place: str = "") -> None:
        """It is at the script's present line, unless it has a `place`."""
        self.faults += self._say(problem, place or self.place())
        self.reports += 1

    def note(self, remark: str, place: str = "") -> None:
        self._say(f"note: {remark}", place or self.place())

    def place(self) -> str:
        return place_of(self.caller or sys._getframe())

    def _say(self, text: str, place: str) -> bool:
        """Return whether this is new."""
        kind = place + re.sub(r"/\S+", "", text)  # For any path.
        if is_new := bool(place) and kind not in self._said:
            self._said.add(kind)
            print(place + text, file=sys.stderr)
        return is_new
