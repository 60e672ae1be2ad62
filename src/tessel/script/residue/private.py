"""Trials for state that Tessel can neither read nor send: an installed library's caches, say.

The job has one *kept worker*, which runs the first calls of each function that can reach such
state, in program order, and nothing else. What a call makes there is compared with what it makes in
a new worker. If that differs, and not by chance, the job stops once, and the calls run in the
script. No call is taken back: the further runs give only digests.
"""

from collections import Counter
from collections.abc import Callable

from tessel.client.link import Link
from tessel.protocol.script import Report
from tessel.protocol.work import Trial
from tessel.values import origin
from tessel.values.residue import MOST_TRIED_CALLS, Sample, decode_sample

_NOTE = "residue.private "
_MOST_ATTEMPTS = 3  # At one run.
#: Before a stop, so many more clean runs must agree, or else pairs of runs if any part is random.
_CLEAN_RUNS, _PAIRS = 2, 6
_BRIEF_SECONDS = 1.0  # A resume gives the kept worker the done calls that took no longer.


class _NoAnswer(Exception):
    """A call cannot run again, for want of its inputs or of a worker that lasts."""


class Private:
    def __init__(
        self, link: Link, refusal: Callable[[int, set[int], list[str]], BaseException]
    ) -> None:
        """`refusal` takes a call's site, those of all that have been tried, and its holders."""
        self._link, self._refusal = link, refusal
        self._calls = Counter[int]()  # By code. One that has passed counts as having had the most.
        self._first = 0  # The kept worker's first ticket,
        self._codes: set[int] = set()  # and the functions that it has run.
        self._sites: set[int] = set()
        self._passed = 0  # A ticket.
        self._due: tuple[Report, int, Sample] | None = None

    def accepts(self, report: Report, code: int, sample: Sample) -> bool:
        """If not, the call can retire after `try_due`."""
        self._sites.add(report.site)
        if report.ticket > self._passed and self._calls[code] < MOST_TRIED_CALLS:
            self._due = report, code, sample
        return self._due is None

    def try_due(self, unless: Callable[[], bool]) -> None:
        """All calls before it must have retired. `unless` says when it cannot be waited for."""
        if self._due is None:
            return
        (report, code, sample), self._due = self._due, None
        self._ticket, self._unless, key = report.ticket, unless, f"{_NOTE}{code:x}"
        self._calls[code] += 1
        earlier = int(self._link.ready().notes.get(key, 0)) if report.floor < 0 else 0
        is_new, is_second = earlier < self._calls[code], code in self._codes
        try:
            if is_new and self._is_compared(report, code, sample) and is_second:
                self._calls[code] = MOST_TRIED_CALLS
            elif not (is_new or origin.is_reusable) and sample.seconds < _BRIEF_SECONDS:
                self._run_after_others(code)
        except _NoAnswer:
            pass
        self._calls[code], self._passed = max(earlier, self._calls[code]), report.ticket
        if is_new:
            self._link.note(key, b"%d" % self._calls[code])

    def _is_compared(self, report: Report, code: int, sample: Sample) -> bool:
        """Return False if the kept worker has run nothing before this call."""
        if sample.is_kept and report.floor >= 0:
            self._first, self._codes = report.ticket, {code}
            return False
        # Clean runs come both before and after, so that a file which changes meanwhile is noise.
        clean = self._run(Trial.CLEAN) if sample.first and self._first else sample
        if (after := self._run_after_others(code)) is None:
            return False
        if self._depends(clean, _unlike(clean, after)):
            raise self._refusal(report.site, self._sites, sample.holders)
        return True

    def _depends(self, clean: Sample, parts: set[str]) -> bool:
        """Say whether any of these parts of a call's outputs differs by more than chance."""
        is_random = False
        for count in range(_PAIRS):
            if not parts or (count >= _CLEAN_RUNS and not is_random):
                break
            again = self._run(Trial.CLEAN if count else Trial.SKEWED)
            parts -= _unlike(clean, again)
            is_random |= again.is_random or bool(count and _unlike(clean, again))
            if parts and is_random:
                parts &= _unlike(clean, self._run(Trial.AFTER_OTHERS))
        return bool(parts)

    def _run_after_others(self, code: int) -> Sample | None:
        """Return None if the kept worker is a new one."""
        sample = self._run(Trial.AFTER_OTHERS)
        if is_new := not sample.first or sample.first != self._first:
            self._first, self._codes = sample.first or self._ticket, set()
        self._codes.add(code)
        return None if is_new else sample

    def _run(self, trial: Trial) -> Sample:
        for _ in range(_MOST_ATTEMPTS):
            if self._unless():
                break
            if data := self._link.try_call(self._ticket, trial, self._unless):
                return decode_sample(data)
        raise _NoAnswer


def _unlike(one: Sample, other: Sample) -> set[str]:
    return {name for name, _ in one.outputs.items() ^ other.outputs.items()}
