"""One head's etcd process and its folder."""

import asyncio
import logging
import re
import shutil
import subprocess
import tempfile
import zlib
from pathlib import Path

from tessel.head import etcd_log
from tessel.launch import etcd
from tessel.launch.lifetime import start_child
from tessel.net.cluster import Cluster, HeadPlan
from tessel.system.durable import sync_path, write_durably
from tessel.system.errors import ClusterError
from tessel.system.removal import discard_folder

# etcd has no call that works without a majority, but it logs these as it starts.
_LOG_END = re.compile(rb"newRaft .*lastindex: (\d+), lastterm: (\d+)")
_LOADED = re.compile(rb"starting etcd server")
_ROUTINE = re.compile(rb'"level":"(info|warn)"')

log = logging.getLogger(__name__)


def _mark(generation: int) -> bytes:
    return b"%d %d" % (generation, zlib.crc32(b"%d" % generation)) if generation else b""


class EtcdMember:
    def __init__(self, cluster: Cluster, plan: HeadPlan, data_dir: Path) -> None:
        self._cluster, self._plan = cluster, plan
        self._program = etcd.find_etcd()
        self._folder = data_dir / "etcd"
        self._voter_mark = self._folder / "voter"
        #: The disk as it was before a start alone: while that has yet to work, and afterwards.
        self._spare, self._kept = data_dir / "etcd-spare", data_dir / "etcd-before-recovery"
        self._process: subprocess.Popen[bytes] | None = None
        #: Of the records on this disk; see `tessel.head.return_rules`.
        self.generation = self._read_mark() or 0

    @property
    def running(self) -> bool:
        return self._process is not None and self._process.poll() is None

    def start(self, members: list[HeadPlan], *, new: bool = False, alone: bool = False) -> None:
        options = etcd.member_options(self._cluster, self._plan, self._folder, members, new=new)
        options += ["--force-new-cluster"] if alone else []
        self._process = start_child([self._program, *options], env=etcd.environment())

    def prepare_alone(self) -> None:
        """Copy the disk, which may be the last sound one. Starting alone can ruin it."""
        etcd.check_alone(self._program)
        draft = self._spare.with_suffix(".draft")
        try:
            discard_folder(draft)
            shutil.copytree(self._folder, draft)
            for path in draft, *draft.rglob("*"):
                sync_path(path)
        except OSError as error:
            discard_folder(draft)
            raise ClusterError(
                f"{self._folder} must be copied first; make room beside it ({str(error)[:300]})"
            ) from None
        self._rename(draft, self._spare)

    def has_worked(self) -> None:
        """The member has a majority, so from now on the copy is out of date."""
        if self._spare.exists():
            self._rename(self._spare, self._kept)
            log.info("the disk from before the recovery is in %s, and can be removed", self._kept)

    def undo_failed_start(self) -> None:
        """Call while it is stopped."""
        if self._spare.exists():
            self._rename(self._spare, self._folder)
            self.generation = self._read_mark() or 0
            log.warning(
                "etcd did not start alone, and its disk is put back; try its latest release"
            )

    def _rename(self, source: Path, target: Path) -> None:
        discard_folder(target)
        source.rename(target)
        sync_path(target.parent)

    def commit_log(self, last_index: int) -> None:
        """Call before starting alone, with what `read_log_end` has just found."""
        try:
            etcd_log.commit_up_to(self._folder, last_index)
        except (OSError, ValueError) as error:
            log.warning("the last entries of etcd's log may be dropped: %s", error)

    def stop(self) -> None:
        """Kill it: that is safe, and a polite stop can spend seconds looking for a successor."""
        if self._process is not None:
            self._process.kill()
            self._process.wait()

    def wipe(self) -> None:
        self.generation = 0
        if self._folder.exists():
            self._voter_mark.unlink(missing_ok=True)
            sync_path(self._folder)
            shutil.rmtree(self._folder)
        self._folder.mkdir(mode=0o700)
        sync_path(self._folder.parent)

    def mark_as_voter(self, generation: int) -> None:
        write_durably(self._voter_mark, _mark(generation))
        self.generation = generation

    def _read_mark(self) -> int | None:
        """Return None if it is missing or damaged."""
        try:
            mark = self._voter_mark.read_bytes()
            generation = int(mark.partition(b" ")[0] or 0)
        except (OSError, ValueError):
            return None
        return generation if mark == _mark(generation) else None

    async def read_log_end(self) -> tuple[int, int] | None:
        """Return the last term and index on a voter's disk, if etcd itself can load it."""
        if self._read_mark() is None:
            return None
        with tempfile.TemporaryDirectory() as sockets:
            self._process = start_child(
                [self._program, *etcd.isolated_options(self._plan, self._folder)],
                env=etcd.environment(),
                cwd=sockets,
                stderr=subprocess.PIPE,
            )
            try:
                return await asyncio.to_thread(self._find_log_end, self._process)
            finally:
                self.stop()

    def _find_log_end(self, process: "subprocess.Popen[bytes]") -> tuple[int, int] | None:
        assert process.stderr is not None
        log_end, complaints = None, []
        with process.stderr as lines:
            for line in lines:
                if match := _LOG_END.search(line):
                    log_end = int(match[2]), int(match[1])
                elif _LOADED.search(line):
                    return log_end
                elif not _ROUTINE.search(line):
                    complaints.append(line.decode(errors="replace")[:300])
        log.warning("etcd cannot load %s: %s", self._folder, "".join(complaints[:3]))
        return None
