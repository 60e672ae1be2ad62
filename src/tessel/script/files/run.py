"""The two ends of a run: undoing what earlier runs did, and leaving the files as they stay."""

from tessel.script.files.disk import Disk
from tessel.script.files.flags import Flag
from tessel.script.files.homes import EndMark, locked, remove_if_unused
from tessel.script.files.merge import (
    open_paths,
)
from tessel.script.files.originals import Originals
from tessel.script.files.placing import Layer
from tessel.script.files.recovery import Recovery, stop_earlier_runs
from tessel.script.files.replay import Replay
from tessel.script.files.sealing import seal, seal_dead_run
from tessel.script.files.stashes import (
    exists,
    sync_trees,
)
from tessel.script.files.tails import Appenders
from tessel.script.files.unrepeated import Unrepeated
from tessel.script.link import JobStopped, Link
from tessel.values.finalizers import flush_open_files
from tessel.wire.job_names import title_of


class Run:
    def __init__(
        self, link: Link, name: str, cluster: str, *, may_resume: bool, is_fresh: bool
    ) -> None:
        """Undo what earlier runs did. That waits for the master, unless there can be none."""
        self._link, self._name = link, name
        self._originals = originals = Originals(link, name, cluster, is_fresh=is_fresh)
        self.disk = Disk(originals)
        link.on_replaced = self.disk.usage.give_up_open_files
        self._end = EndMark(originals.home)
        self._unrepeated = Unrepeated(originals, lambda text: link.on_notice(text))
        try:
            self._refuse_finished(is_fresh)
            if may_resume or exists(originals.home) or originals.strays:
                self._recover(is_fresh)
        except RuntimeError as error:
            self.close(finished=False)
            raise JobStopped(str(error)) from None
        originals.is_recovering = False

    def prepare_to_finish(self) -> None:
        """Leave the files as they are to stay, before the job is finished."""
        if self._originals.has_journal:
            self._leave_files()
            if self._originals.journal.originals or self._originals.journal.ends:
                self._end.set(self._lap())

    def let_changes_stand(self) -> None:
        """The job stays unfinished, but no later run is to repeat this one."""
        if self._originals.has_journal:
            self._leave_files()
            with self._originals.lock:
                self._unrepeated.let_the_rest_stand()

    def _leave_files(self) -> None:
        originals = self._originals
        if originals.journal.leftovers:
            with originals.changing():
                for path in reversed(list(originals.journal.aside)):
                    originals.journal.put_back(path)
                originals.journal.give_back(originals.journal.leftovers)
        if originals.journal.tails or originals.journal.found:
            flush_open_files()
            with originals.changing():
                originals.journal.give_tails_back(originals.journal.tails, last=True)
                originals.journal.drop_repeats(originals.journal.uncut)
                originals.journal.uncut.clear()
                originals.journal.gather_rows()
        if originals.journal.ends:  # These will be the only copies of the results in them.
            if not open_paths(to_write=True).isdisjoint(originals.journal.ends):
                flush_open_files()
            sync_trees(list(filter(exists, originals.journal.ends)))

    def close(self, finished: bool) -> None:
        originals = self._originals
        if not originals.has_journal:
            return
        journal = originals.journal
        journal.on_sync = lambda lines: None  # The master may have gone.
        held = set() if finished else open_paths(to_write=True)
        if not held.isdisjoint(journal.ends):
            flush_open_files()
        with originals.lock, locked(originals.home):
            if not held.isdisjoint(journal.originals.keys() - journal.databases):
                journal.end_with_process()  # The exit will close that file, and so change it.
            if kept := finished and self._unrepeated.of_other_variables():
                self._unrepeated.keep_only(kept)
            seal(journal, finished=(is_over := finished and not kept))
            for path in journal.shared() if is_over else ():
                Appenders(path, journal.file).leave()
            journal.close(delete=is_over or not journal.needed())
            remove_if_unused(originals.home)
        if finished:
            self._end.clear_at_exit()
            if not originals.lost or journal.originals:
                originals.flag.lower(at_exit=True)
            if title_of(self._name) != self._link.title:  # It began under another title.
                Flag(journal.directory, self._name).lower(self._link.ready().job_id)

    def _lap(self) -> str:
        """A kept job finishes many times, and each time is like another job's."""
        ready = self._link.ready()
        return ready.job_id if ready.since == 1 else f"{ready.job_id}.{ready.since}"

    def _refuse_finished(self, is_fresh: bool) -> None:
        if (job := self._end.job()) and not is_fresh and job != self._lap():
            raise RuntimeError(
                "the last run was stopped as it ended. Its job has finished and its files are"
                " complete, so this run would update them twice. To do that, use `tessel run"
                " --fresh`"
            )
        if job:
            self._end.clear()

    def _recover(self, is_fresh: bool) -> None:
        """This comes before the script's next line, since compiled code may read files unseen."""
        originals = self._originals
        job, runs = self._link.ready().job_id, originals.trail.earlier()
        if not (runs or originals.receipts.exist() or exists(originals.home) or originals.strays):
            return
        stop_earlier_runs(runs)
        for file in originals.strays:
            seal_dead_run(file, taking_over=True)
        journal, recovery = (
            originals.journal,
            Recovery(originals.journal, originals.trail, originals.receipts),
        )
        with originals.changing():
            others = self._unrepeated.before_recovery()
            recovery.from_home(
                job, originals.strays, set() if is_fresh else others, is_fresh=is_fresh
            )
            with recovery.from_elsewhere(originals.receipts.directory):
                found = originals.receipts.overwritten(recovery.settled, recovery.ours)
                for path, (original, is_ours) in found.items():
                    recovery.displace(path, is_doubtful=not is_ours)
                    self.disk.publish(path, [Layer("", original)], guarded=False)
                    if path in journal.made:  # It is the user's, though nothing was there.
                        journal.record("unmade", path)
                self.disk.flush()
                recovery.strip_created()
                originals.receipts.clear()
                # A leftover may go back at any time, also with no master to tell.
                originals.keep(
                    [path for path in journal.leftovers if path not in journal.originals]
                )
                for path, leftover in journal.leftovers.items():
                    journal.note_state(path, leftover.item)
                    journal.note_state(path)
                for path in recovery.created:
                    journal.record("created", path)
                journal.sync()
            if not journal.has_own_progress:
                originals.rivals.detach(journal.ends, journal)
        if originals.lost:
            originals.lost.spare(journal.originals)
        self.disk.made_earlier, self.disk.parents_made_earlier = (
            recovery.made,
            recovery.parents_made,
        )
        self.disk.awaited = dict(journal.awaited)
        if journal.leftovers or journal.applied:
            originals.replay = Replay(
                journal, originals.uses, originals.changing, originals.release
            )
        self._unrepeated.after_recovery()
        self.disk.usage.resume()
