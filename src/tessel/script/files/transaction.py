"""The job's transaction on its files, as the script's process begins and ends it.

`tessel.undo` keeps the log. This module says which job it is, and ties the log to the job's ledger:
before a run's first change, the ledger gets a note of the log. A later run that finds the note and
not that log stops, since it could only apply the job's changes twice.
"""

import json
import os
import sys
import tempfile
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import xxhash

from tessel import undo
from tessel.launch import embedded
from tessel.script.files.hooks import unwatched
from tessel.script.link import JobStopped, Link, print_notice
from tessel.script.start.options import RunOptions
from tessel.undo import programs
from tessel.undo.earlier import converting
from tessel.values import untracked
from tessel.values.finalizers import flush_open_files
from tessel.values.software import cache_folders, installed_folders
from tessel.wire.job_names import EARLIER_RELEASE
from tessel.wire.wording import as_text

_NOTE = "undo.%d"  # Each time that a kept job is taken up, it has another.
_WITHOUT_FLAGS = (
    ". Without `tessel run`, set TESSEL_RESUME to keep, keep:PATH, undo or fresh for such a flag"
)

current: "Transaction | None" = None


def job_of(directory: str, title: str) -> undo.Job:
    """Name a job in a way that stays if its folder is renamed."""
    return undo.Job(directory, title.replace(as_text(directory.rstrip("/") or "//") + "/", ""))


def begin(
    options: RunOptions, title: str, link: Link | None = None, home: str = ""
) -> "Transaction":
    """Undo the job's last run, and observe this one. `link` is given if it may have a note.

    `home` is the folder of an embedded cluster.
    """
    global current
    job, token = job_of(os.getcwd(), title), None
    if link and (note := _note_in(link)):
        job = undo.Job(job.directory, note[0])
        token = None if options.keep or _ended_elsewhere(job).exists() else note[1]
    earlier = None
    if link and not note and EARLIER_RELEASE in (ready := link.ready()).notes:
        earlier = converting.Ledger(ready.job_id, ready.notes, home if ready.since == 1 else "")
    if current and current.job.title != job.title:  # A cell has named the job since the import.
        current.prepare_commit()
        current.commit(leaves_job=True, at_exit=False)
    if not current:
        current = Transaction(options, job, token, title, earlier)
    elif earlier and not (current.run.is_resumed or current.run.keeps or options.fresh):
        with current.refusing():
            converting.convert_late(job, title, earlier, print_notice).save(current.run.folder)
    elif token and not current.run.keeps:
        with current.refusing():
            current.run.check(token)
    if link and note and note[2] != str(link.ready().salt):
        with unwatched:
            current.run.note_other_variables()
    return current


def _note_in(link: Link) -> list[str]:
    """Return the last run's name for the log, its token, and the mark of its variables."""
    ready = link.ready()
    return list(json.loads(ready.notes.get(_NOTE % ready.since, b"[]")))


def _ended_elsewhere(job: undo.Job) -> Path:
    """Return the file which says that a run with no ledger has committed the log in the note."""
    name = xxhash.xxh3_64_hexdigest(os.fsencode(f"{job.directory} {job.title}"))
    return embedded.home() / "committed" / name


class Transaction:
    def __init__(
        self,
        options: RunOptions,
        job: undo.Job,
        token: str | None,
        title: str,
        earlier: converting.Ledger | None,
    ) -> None:
        self.job, self._has_flags = job, options.has_flags
        self._link: Link | None = None
        self._is_noted, self._noting = False, threading.Lock()
        choice = undo.Choice(
            keep=options.keep,
            kept_paths=tuple(map(_unfollowed, options.kept_paths)),
            undo=options.undo,
            fresh=options.fresh,
            moved_from=os.path.realpath(options.moved_from) if options.moved_from else None,
        )
        tempfile.gettempdir()  # It tries each candidate by writing a file there.
        with self.refusing():
            doubts = converting.convert(job, title, earlier, choice, print_notice)
            self.run = undo.begin(
                job,
                version=_version_of(options),
                script=os.path.realpath(options.script) if options.script.name else "",
                choice=choice,
                exempt=_exempt(options, job.directory),
                notify=print_notice,
                expected=token,
                is_resumable=options.is_resumable,
            )
            doubts.save(self.run.folder)
            programs.install(self.run)
        untracked.listeners.append(self.run.exempt)

    @contextmanager
    def refusing(self) -> Iterator[None]:
        try:
            with unwatched:
                yield
        except undo.Refused as refusal:
            is_hinted = "--" in str(refusal) and not self._has_flags
            raise JobStopped(f"{refusal}{_WITHOUT_FLAGS * is_hinted}") from None

    def join(self, link: Link) -> None:
        """The job has started on a cluster."""
        self._link = link
        link.when_ready(lambda ready: self.run.exempt(ready.spool))
        if self.run.has_changes:
            self.before_change()

    def before_change(self) -> None:
        if self._is_noted or not (link := self._link):
            return
        with self._noting:
            if not self._is_noted:
                note = self.job.title, self.run.token, str(link.ready().salt)
                link.note(_NOTE % link.ready().since, json.dumps(note).encode())
                self._is_noted = True
                _ended_elsewhere(self.job).unlink(missing_ok=True)

    def before_leaving(self) -> None:
        """The master is about to go, and the job is unfinished."""
        if self.run.has_changes:
            with suppress(JobStopped):
                self.before_change()
        self._link = None

    def prepare_commit(self) -> None:
        self._flush()
        with self.refusing():
            self.run.prepare_commit()

    def commit(self, *, leaves_job: bool = False, at_exit: bool = True) -> None:
        """`leaves_job` says that the run had no cluster, where its job may still be unfinished."""
        global current
        with suppress(OSError), undo.paused():
            if leaves_job and self.run.is_resumed:
                _ended_elsewhere(self.job).parent.mkdir(parents=True, exist_ok=True)
                _ended_elsewhere(self.job).touch()
            elif not leaves_job:
                _ended_elsewhere(self.job).unlink()
        untracked.listeners.remove(self.run.exempt)
        self._link = current = None
        with unwatched:
            self.run.commit(at_exit=at_exit)

    def stop(self, error: BaseException | None, *, has_progressed: bool) -> None:
        """The run ends with this, and leaves the job to be resumed."""
        self._flush()
        code = error.code if isinstance(error, SystemExit) else None
        with self.refusing():
            self.run.stop(code if isinstance(code, int) else None, has_progressed=has_progressed)

    def _flush(self) -> None:
        if self.run.is_resumed:  # What this run has made is compared with what the last one left.
            flush_open_files()


def _unfollowed(path: Path) -> str:
    whole = Path(os.path.abspath(path))
    return str(whole.parent.resolve() / whole.name)


def _exempt(options: RunOptions, directory: str) -> list[str]:
    """Return the paths whose changes no resume undoes. The job's own folder is never one."""
    own = "/dev/stdin", options.cluster, options.report, options.trace, options.graph
    paths = [*installed_folders(), *cache_folders(), *(str(path) for path in own if path)]
    real = {os.path.realpath(path) for path in paths}
    return [*untracked.paths, *(p for p in real if not f"{directory}/".startswith(p + "/"))]


def _version_of(options: RunOptions) -> str:
    """Return a digest that changes when the user edits the script, or its arguments."""
    text: object = ""
    with suppress(OSError, ValueError, LookupError, TypeError):
        if options.script.name:
            text = options.script.read_bytes()
        elif (options.job or "").endswith(".ipynb"):
            cells = json.loads(Path(options.job or "").read_bytes())["cells"]
            text = [cell["source"] for cell in cells if cell["cell_type"] == "code"]
    arguments = sys.argv[1:] if "pytest" in sys.modules else options.arguments
    return xxhash.xxh3_64_hexdigest(ascii((text, arguments)).encode())
