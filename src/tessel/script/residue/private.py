"""Trials for state that Tessel can neither read nor send: an installed library's caches, say.

The job has one *kept worker*, which runs the first calls of each function that can reach such
state, in program order, and nothing else. What a call makes there is compared with what it makes in
a new worker. If that differs, and not by chance, the job stops once, and the calls run in the
script. No call is taken back: the further runs give only digests. After a resume, or that
worker's loss, the next trial has a new one run the earlier calls again.
"""

from collections import Counter
from collections.abc import Callable

from tessel.client.link import Link
from tessel.protocol.script import Report, Try
from tessel.protocol.work import Trial
from tessel.usercode.sites import Site, Sites
from tessel.values import origin
from tessel.values.residue import TRIED_CALLS, Sample, decode_sample

_NOTE = "residue.private "
_MOST_ATTEMPTS = 3  # At one run.
#: Before a stop, so many more clean runs must agree, or else pairs of runs if any part is random.
_CLEAN_RUNS, _PAIRS = 2, 6
_REUSED_SECONDS = 10.0  # `--reuse` is there to skip longer calls, so those stay skipped.


class _NoAnswer(Exception):
    """A call cannot run again, for want of its inputs or of a worker that lasts."""


class Private:
    def __init__(
        self, link: Link, sites: Sites, refusal: Callable[[list[Site], str], BaseException]
    ) -> None:
        self._link, self._sites, self._refusal = link, sites, refusal
        self._calls = Counter[int]()  # By code.
        self._earlier: dict[int, Site] = {}  # By ticket: what the kept worker has to have run.
        self._left_out: list[Site] = []  # Calls that it will lack, until the user is told.
        self._first = 0  # Its first ticket, or 0 if it has to start anew.
        self._users: set[int] = set()  # Sites.
        self._passed = 0  # A ticket.
        self._due: tuple[Report, int, Sample] | None = None

    def accepts(self, report: Report, code: int, sample: Sample) -> bool:
        """If not, the call can retire after `try_due`."""
        self._users.add(report.site)
        if report.ticket > self._passed and self._calls[code] < TRIED_CALLS:
            self._due = report, code, sample
        return self._due is None

    def try_due(self, unless: Callable[[], bool]) -> None:
        """All calls before it must have retired. `unless` says when it cannot be waited for."""
        if self._due is None:
            return
        (report, code, sample), self._due = self._due, None
        self._ticket, self._unless = report.ticket, unless
        site, key = self._sites.by_number[report.site], f"{_NOTE}{code:x} {self._calls[code]}"
        is_skipped = report.floor < 0
        self._link.tell(Try(0, report.ticket, Trial.NONE))
        if is_skipped and key in self._link.ready().notes:
            self._first = 0
        else:
            try:
                self._try(site, sample, is_on_kept_worker=sample.is_kept and not is_skipped)
            except _NoAnswer:
                self._first = 0
                self._left_out.append(site)
            while self._left_out:
                other = self._left_out.pop()
                self._link.on_notice(
                    f"{other.name} ({other.file}:{other.line}) is not run again, so it is not"
                    " checked for state in libraries' caches. `--check` does that"
                )
            self._link.note(key, b"1")
        if is_skipped and origin.is_reusable and sample.seconds > _REUSED_SECONDS:
            self._left_out += [site] * (site not in self._left_out)
        else:
            self._earlier[report.ticket] = site
        self._calls[code], self._passed = self._calls[code] + 1, report.ticket

    def _try(self, site: Site, sample: Sample, *, is_on_kept_worker: bool) -> None:
        if not self._earlier and not sample.first:  # It has run just as it does line by line.
            self._first = self._ticket * is_on_kept_worker
            return
        # Clean runs come both before and after, so that a file which changes meanwhile is noise.
        clean = self._run(Trial.CLEAN) if sample.first else sample
        after = self._run_after_others() if self._earlier else sample
        if self._depends(clean, _unlike(clean, after)):
            # Nothing says which call has left the state, or in which holder.
            users = map(self._sites.by_number.__getitem__, self._users)
            raise self._refusal([site, *users], " or ".join(sample.holders))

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
                after = self._run_after_others() if self._earlier else self._run(Trial.CLEAN)
                parts &= _unlike(clean, after)
        return bool(parts)

    def _run_after_others(self) -> Sample:
        for _ in range(_MOST_ATTEMPTS):
            if not self._first:
                self._start_kept_worker()
            if self._first and (sample := self._run(Trial.AFTER_OTHERS)).first == self._first:
                return sample
            self._first = 0
        raise _NoAnswer

    def _start_kept_worker(self) -> None:
        for ticket in [*self._earlier]:
            try:
                self._run(Trial.AFTER_OTHERS if self._first else Trial.BEFORE_OTHERS, ticket)
                self._first = self._first or ticket
            except _NoAnswer:
                if self._unless():
                    raise
                self._left_out.append(self._earlier.pop(ticket))

    def _run(self, trial: Trial, ticket: int = 0) -> Sample:
        for _ in range(_MOST_ATTEMPTS):
            if self._unless():
                break
            if data := self._link.try_call(ticket or self._ticket, trial, self._unless):
                return decode_sample(data)
        raise _NoAnswer


def _unlike(one: Sample, other: Sample) -> set[str]:
    return {name for name, _ in one.outputs.items() ^ other.outputs.items()}
