"""`tessel follow` and `tessel fetch`: a running job's files, before they reach their folder."""

import asyncio
import glob
import os
import shutil
import sys
import tempfile
import time
from pathlib import Path

from msgspec.msgpack import decode

from tessel.cli import options
from tessel.cli.choosing import JOB_HELP, matching, only_one, running_first
from tessel.cli.options import command, option
from tessel.cli.survey import SHORT_ID, JobState, all_jobs
from tessel.net.cluster import Cluster
from tessel.net.head_client import HeadClient
from tessel.protocol.framing import Address
from tessel.protocol.heads import Member
from tessel.protocol.nodes import Found, Located, Request
from tessel.protocol.peeks import Find, Tail, Written
from tessel.protocol.wording import harmless
from tessel.store import recipes
from tessel.store.disk import Disk
from tessel.store.parts import read_private
from tessel.store.peers import Peers
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tessel.system.errors import ClusterError
from tessel.trees import tree
from tessel.undo import is_placeholder
from tessel.values.uses import Deed, Uses

_POLL_SECONDS = 0.2
_MOST_LINKS = 40  # As in Linux.
_JOB = option("job", metavar="JOB", help=JOB_HELP)


@command(
    _JOB,
    option(
        "path",
        nargs="?",
        default="",
        metavar="PATH",
        help="as the script has it, or a quoted pattern (default: standard output)",
    ),
    options.CLUSTER_OR_EMBEDDED,
)
def follow(job: str, path: str, directory: Path | None) -> None:
    """Show what running tasks write to a file, or print, as they do."""
    found = _running(job, directory)
    asyncio.run(_follow(found, path and _real(found, path)))


@command(
    _JOB,
    option(
        "path", metavar="PATH", help="a file or folder that a task writes, as the script has it"
    ),
    option("target", nargs="?", metavar="DEST", help="a path, or - (default: ./NAME.fetched)"),
    options.CLUSTER_OR_EMBEDDED,
)
def fetch(job: str, path: str, target: str | None, directory: Path | None) -> None:
    """Copy a file that a task has finished, ahead of its turn."""
    found = _running(job, directory)
    path = _real(found, path)
    if target is None:
        target = f"{os.path.basename(path)}.fetched"
    elif target != "-" and os.path.isdir(target):
        target = os.path.join(target, os.path.basename(path))
    if target != "-" and (_without_links(target) == path or is_placeholder(target)):
        raise ClusterError(f"the job itself will put a file at {target}; name another place")
    if not os.path.isdir(folder := os.path.dirname(target) or "."):
        raise ClusterError(f"there is no folder {folder}")

    async def copy() -> None:
        peek = _Peek(found)
        await peek.copy(path, await peek.find(path), target)

    asyncio.run(copy())
    if target != "-":
        print(f"Fetched {target}")


class _Peek:
    def __init__(self, job: JobState) -> None:
        self._job = job
        self._peers = Peers(Cluster(Path(job.cluster)).credentials())

    async def find(self, path: str) -> Found | None:
        """Return None if the run has ended."""
        assert self._job.address is not None
        data = await self._ask(self._job.address, Find(0, os.fsencode(path)))
        return None if data is None else decode(data, type=Found)

    async def tail(self, node: Member, pattern: str) -> list[Written]:
        data = await self._ask(node.address, Tail(0, self._job.id, os.fsencode(pattern)))
        return [] if data is None else decode(data, type=list[Written])

    async def copy(self, path: str, found: Found | None, target: str) -> None:
        """Follow links, as a reader of the path would."""
        for _ in range(_MOST_LINKS):
            if (link := await self._copy(path, found, target)) is None:
                return
            folder, name = os.path.split(os.path.join(os.path.dirname(path), link))
            folder = os.path.realpath(folder) if os.path.isdir(folder) else folder
            found = await self.find(path := _without_links(os.path.join(folder, name)))
        raise ClusterError(f"{path} cannot be had: its links lead in a circle")

    async def _copy(self, path: str, found: Found | None, target: str) -> str | None:
        """Of a link, only return the text."""
        if found and found.problem:
            advice = "; `tessel follow` shows it as it is written" * found.is_pending
            raise ClusterError(f"{path} cannot be had: {found.problem}{advice}")
        is_link = os.path.islink(path) and not is_placeholder(path)
        is_on_disk = found and not (found.layers or is_link) and os.path.isfile(path)
        if is_on_disk and min(os.path.getctime(path), os.path.getmtime(path)) < self._job.opened:
            raise ClusterError(
                f"{path} is from before this run. If a task writes it, declare it with"
                " WriteFile, to have it ahead of its turn"
            )
        if is_on_disk and os.stat(path).st_nlink > 1:
            raise ClusterError(
                f"{path} cannot be had: it has other hard links, through which a task may have"
                " changed it. Name the one that the task declares, or read it on the disk"
            )
        near = None if target == "-" else os.path.dirname(target) or "."
        with tempfile.TemporaryDirectory(prefix=".tessel-", dir=near) as folder:
            copy = f"{folder}/copy"
            transfers = Transfers(self._job.id, Shelf(Disk(Path(folder, "packs"))), self._peers)
            for task, ticket in found.writers if found else ():
                if await self._writes(ticket, path, transfers):
                    raise ClusterError(
                        f"{path} cannot be had: {task} has changed it undeclared, so it comes in"
                        " its turn. Declare it with WriteFile, to have it sooner"
                    )
            if found and found.layers:
                await _build(found, transfers, copy)
                if found.unchecked:
                    print(
                        f"tessel: this may not be the final {harmless(os.path.basename(path))}:"
                        f" {harmless(found.unchecked)} runs again if an earlier call changes what"
                        " it used undeclared",
                        file=sys.stderr,
                    )
                if os.path.islink(copy):
                    return os.readlink(copy)
            elif is_link:
                return os.readlink(path)
            elif os.path.isfile(path):  # It has had its turn, if any task writes it.
                shutil.copy2(path, copy)
            elif os.path.isdir(path):
                raise ClusterError(f"no one task is writing the folder {path}; name a file in it")
            if not os.path.lexists(copy):
                raise ClusterError(
                    f"there is no {path}: the script has called no task that writes it, or a later"
                    " line removes it"
                )
            _deliver(copy, target)
        return None

    async def _writes(self, ticket: Located, path: str, transfers: Transfers) -> bool:
        """Return whether a task's undeclared writes change a path."""
        await _gather([ticket], transfers)
        writes = Uses.load(_content(ticket, transfers)[0])[0].writes
        transfers.free([want.extent for want in ticket.wants], [])
        folder = os.path.realpath(self._job.folder)
        return any(
            place.is_relative_to(path)
            or (write.deed is not Deed.MAKE_FOLDER and Path(path).is_relative_to(place))
            for write in writes
            for place in [Path(folder, os.fsdecode(write.name))]
        )

    async def _ask(self, address: Address, request: Request) -> bytes | None:
        answer = asyncio.Future[bytes | None]()
        self._peers.ask(address, request, answer.set_result)
        return await answer


def _deliver(copy: str, target: str) -> None:
    if target != "-":
        try:
            os.replace(copy, target)
        except OSError as error:
            raise ClusterError(
                f"cannot replace {target}: {error.strerror}; remove it, or name another place"
            ) from None
    elif os.path.isdir(copy):
        raise ClusterError("a folder cannot go to standard output; name a file in it, or a place")
    else:
        with open(copy, "rb") as file:
            shutil.copyfileobj(file, sys.stdout.buffer)


async def _gather(layers: list[Located], transfers: Transfers) -> None:
    missing = asyncio.Future[object]()
    transfers.tick(time.monotonic())
    transfers.gather([want for one in layers for want in one.wants], missing.set_result)
    while not (await asyncio.wait([missing], timeout=_POLL_SECONDS))[0]:
        transfers.tick(time.monotonic())
    if missing.result():
        raise transfers.write_error or ClusterError("no node in reach has it now; try again")


def _content(layer: Located, transfers: Transfers) -> list[bytes | memoryview]:
    """Return a gathered version, and then any bases."""
    own, *bases = (want.extent for want in layer.wants)
    file, start = transfers.locate(own)
    extents = [read_private(*transfers.locate(base), base.size) for base in bases]
    return [read_private(file, start + layer.start, layer.size), *extents]


async def _build(found: Found, transfers: Transfers, copy: str) -> None:
    await _gather(found.layers, transfers)
    for one in found.layers:
        tree.remove(place := copy + os.fsdecode(one.layer.place))
        if one.wants:
            os.makedirs(os.path.dirname(place), exist_ok=True)
            content = tree.Tree(recipes.assemble(_content(one, transfers)))
            content.extract(place, os.fsdecode(one.layer.part))


async def _follow(job: JobState, path: str) -> None:
    peek, changes = _Peek(job), asyncio.Queue[list[Member]]()
    heads = HeadClient(Cluster(Path(job.cluster)))
    heads.watch_members(changes.put_nowait)
    nodes, screen = await changes.get(), _Screen()
    is_one_file = bool(path) and not glob.has_magic(path)
    while True:
        while not changes.empty():
            nodes = changes.get_nowait()
        found = await peek.find(path if is_one_file else "")  # First, so that no last line is lost.
        news = await asyncio.gather(*(peek.tail(node, path) for node in nodes))
        for node, pieces in zip(nodes, news, strict=True):
            for piece in pieces:
                screen.show(node.name, piece)
        is_open = any(piece.is_open for pieces in news for piece in pieces)
        if found is None or (is_one_file and not is_open and not found.is_pending):
            break
        if not screen.has_begun and not is_open and not screen.has_waited:
            screen.has_waited = True
            print(f"tessel: waiting; {found.problem or 'no task has begun it'}", file=sys.stderr)
        await asyncio.sleep(_POLL_SECONDS)
    heads.close()
    if is_one_file and not screen.has_begun:
        await peek.copy(path, found, "-")


class _Screen:
    """Standard output has only what the tasks wrote. Standard error says whose it is."""

    def __init__(self) -> None:
        self.has_begun = self.has_waited = False
        self._heading = ""

    def show(self, node: str, piece: Written) -> None:
        self.has_begun = True
        if not piece.data:
            return
        name = harmless(os.fsdecode(piece.path)) or "standard output"
        if (heading := f"==> {name} ({node}, worker {piece.worker}) <==") != self._heading:
            print(self._heading and "\n", heading, sep="", file=sys.stderr)
            self._heading = heading
        sys.stdout.buffer.write(piece.data)
        sys.stdout.buffer.flush()


def _running(text: str, directory: Path | None) -> JobState:
    job = only_one(text, running_first(matching(text, all_jobs(directory), loosely=True)))
    if job.is_foreign:
        raise ClusterError(f"only {job.user}'s credential opens the job {job.id[:SHORT_ID]}")
    if job.address is None:
        state = "has finished" if job.state == "kept" else "is not running; its command resumes it"
        raise ClusterError(f"the job {job.id[:SHORT_ID]} {state}")
    return job


def _real(job: JobState, path: str) -> str:
    """A path counts from here if this is in the job's folder, and otherwise from that."""
    is_inside = Path.cwd().is_relative_to(job.folder)
    return _without_links(path if is_inside else os.path.join(job.folder, path))


def _without_links(path: str) -> str:
    """The last part stays as it is, since a pending path may hold a placeholder."""
    folder, name = os.path.split(os.path.abspath(path))
    if is_placeholder(folder) or not os.path.exists(folder):
        return os.path.join(_without_links(folder), name)
    return os.path.join(os.path.realpath(folder), name)
