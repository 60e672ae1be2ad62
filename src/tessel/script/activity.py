"""Telling the master's observer what the script is doing, so that `tessel why` can name a line.

A call costs nothing here, and a wait only notes its line. The progress thread sends any change.
"""

import linecache
import sys
from types import FrameType
from typing import Any

from tessel.client.link import Link
from tessel.client.threads import is_own_thread
from tessel.paths import hooks
from tessel.protocol.insight import Cell, Doing, Snapshot
from tessel.usercode import advice
from tessel.usercode.gating import sources

_RUNNING, _AT_END, _IDLE = Doing(), Doing("end"), Doing("idle")


class Activity:
    def __init__(self, link: Link, shell: Any) -> None:
        """`shell` is IPython's, or None."""
        self._link, self._shell = link, shell
        self._doing = self._told = self._between_waits = _RUNNING
        self._waits: dict[str, tuple[int, int]] = {}  # By line: repeats, and tasks at the last.
        self._advice: dict[str, advice.Advice | None] = {}
        self._cells: set[str] = set()  # The files of those that the master knows.
        link.on_wait, link.on_resume = self._on_wait, self._on_resume
        if shell:
            shell.events.register("pre_execute", self._begin_cell)
            shell.events.register("post_execute", self._end_cell)

    def tell(self, latest: Snapshot | None) -> None:
        if (doing := self._doing) != self._told:
            self._told = doing
            self._link.observe(doing)
        for limit in latest.insight.limits if latest and self._shell else ():
            file = limit.site.rpartition(":")[0]
            if file not in self._cells and (label := self._shell.compile.format_code_name(file)):
                self._cells.add(file)
                self._link.observe(Cell(file, label[1], linecache.getlines(file)))

    def _begin_cell(self) -> None:
        self._doing = self._between_waits = _RUNNING
        self._waits.clear()

    def _end_cell(self) -> None:
        self._doing = self._between_waits = _IDLE

    def _on_wait(self, for_window: bool) -> None:
        if is_own_thread():
            return
        if (frame := _waiting_frame()) is None:
            self._doing = _AT_END
            return
        site, submitted = f"{frame.f_code.co_filename}:{frame.f_lineno}", self._link.submitted
        if for_window:
            self._doing = Doing("window", site)
        else:
            repeats, before = self._waits.get(site, (0, submitted))
            repeats += submitted != before
            self._waits[site] = repeats, submitted
            if submitted != before and repeats.bit_count() == 1:  # It reads the file's syntax tree.
                with hooks.unwatched:
                    self._advice[site] = advice.diagnose(frame)
            self._doing = Doing("results", site, repeats, self._advice.get(site))

    def _on_resume(self) -> None:
        if not is_own_thread():
            self._doing = self._between_waits


def _waiting_frame() -> FrameType | None:
    """Return the user's frame that this thread is in, or None after the script's end."""
    frame: FrameType | None = sys._getframe()
    with hooks.unwatched:
        while frame is not None and frame.f_code.co_qualname != "Session.finish":
            if sources.is_users(frame.f_code.co_filename):
                return frame
            frame = frame.f_back
    return None
