"""Updates of untracked files under a lock that excluded nobody; see `intercept/locks.c`."""

from tessel.client.link import JobStopped, Link
from tessel.paths.names import shown
from tessel.protocol.script import Report
from tessel.usercode.sites import Sites
from tessel.values.uses import Read, path_of


class Guards:
    def __init__(self, link: Link, sites: Sites) -> None:
        self._link, self._sites = link, sites
        self._tickets: dict[str, int] = {}  # Of the last update, by lock and file.

    def check(self, report: Report, lock: Read) -> None:
        """Stop if an earlier task may have been at one of the files at the same time."""
        for name in lock.guarded:
            key = f"unguarded {lock.name.hex()} {name.hex()}"
            last, self._tickets[key] = self._tickets.get(key, -1), report.ticket
            if 0 <= report.floor <= last < report.ticket:
                self._link.note(key, b"1")
            elif report.floor >= 0 or not self._link.has_earlier_note(key):
                continue
            site = self._sites.by_number[report.site]
            raise JobStopped(
                f"the task {site.name}, called at {site.file}:{site.line}, updated"
                f" {shown(path_of(name))} while an earlier task may have. Its lock"
                f" {shown(lock.path)} is private to each task, so updates may be lost. Pass the"
                " lock through tessel.untracked too, put the file right, and add --fresh"
            )
