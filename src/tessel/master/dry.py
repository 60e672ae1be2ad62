"""The master of a dry run. It reads the job's ledger and values, and never opens the job.

So no run is fenced, no task starts and nothing is freed. Its forecast goes to a file, which it
holds locked until then, since the script may be killed at any point.
"""

import asyncio
import fcntl
import socket
import sys
from itertools import islice
from pathlib import Path

import msgspec

from tessel.core.hosts import Halt
from tessel.core.resume.forecast import Forecaster
from tessel.core.tables import FAILED
from tessel.master import builds, moves, variables
from tessel.master.folders import temporary_folder
from tessel.master.stored_values import OutOfReach, StoredValues
from tessel.net.cluster import Cluster
from tessel.net.connection import Connection, adopt
from tessel.net.head_client import Fenced, HeadClient
from tessel.net.loop import run_and_exit
from tessel.protocol import script
from tessel.protocol.files import Lend, Reclaim, Stage, Staged
from tessel.protocol.script import MAX_USES_BYTES, TOO_LARGE, Fetch, Region, Report
from tessel.protocol.tags import tag_of
from tessel.protocol.work import Define
from tessel.records.jobs import next_run
from tessel.store.disk import Disk
from tessel.store.parts import checksum, read_private
from tessel.store.peers import Peers
from tessel.store.shelf import Shelf
from tessel.store.transfer import Transfers
from tessel.system.errors import ClusterError

_REPORTS = -1  # In place of a request.
_MESSAGE_REPORTS, _MESSAGE_VALUES, _PIECE_BYTES = 256, 4096, 2**16
_MOST_UNRETIRED = 2**15
_ENDLESS_ROOM = b"%d %d" % (2**60, 2**60)


class DryMaster:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._messages = asyncio.Queue[script.ToMaster | None]()  # None once the script has gone.
        self._fetches: list[Fetch] = []
        self._wanted: list[int] = []  # Versions.
        self._stop, self._behind, self._reports_wait = "", 0, False
        self._progress = script.Progress(1, [], 0)

    async def serve(self, sock: socket.socket) -> None:
        def opened(connection: Connection) -> None:
            self._script, connection.on_message = connection, self._messages.put_nowait
            connection.on_close = lambda: self._messages.put_nowait(None)

        await adopt(sock, script.ToMaster, opened)
        if not isinstance(start := await self._messages.get(), script.Start):
            return
        with open(start.forecast, "wb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            try:
                await self._start(start)
                while (message := await self._messages.get()) is not None:
                    if not self._stop:
                        self._take(message)
                        await self._advance()
                forecast = self._forecaster.conclude(self._wanted, self._stop)
                file.write(msgspec.msgpack.encode(forecast))
            except (Halt, Fenced, ClusterError, OSError) as error:
                self._script.send(script.Stopped(str(error)))
                while await self._messages.get() is not None:
                    pass

    async def _start(self, start: script.Start) -> None:
        builds.add_to(start.job)
        cluster = Cluster(Path(start.cluster))
        heads = HeadClient(cluster)
        name, found, claim = await heads.look_up(start.job, cluster.user(), self._notify)
        job, shelf = next_run(found, claim), Shelf(Disk(self._folder))
        entries = await heads.read(job.id) if found else []
        self._forecaster = forecaster = Forecaster(job, entries, shelf, start.job.old_results)
        self._graph, notes = forecaster.graph, forecaster.notes
        self._graph.root, self._graph.has_grounds = checksum(start.job.folder.path), start.keep > 0
        secret = await heads.secret_of(job.id) if found else b""
        environment = start.setup.environment | start.job.software
        verdict = variables.compare(environment, job.id, secret, notes)
        folders, salt = moves.settle(start.job, notes)
        self._salt = verdict.salt ^ salt
        if verdict.notice:
            self._notify(verdict.notice)
        transfers = Transfers(job.id, shelf, Peers(cluster.credentials()))
        self._values = StoredValues(forecaster, transfers, self._folder)
        heads.watch_members(self._values.on_members)
        for key, value in (notes | folders).items():
            for piece in script.note_pieces(key, value):
                self._script.send(piece)
        rest = str(self._folder), job.since, self._salt, len(entries)
        self._script.send(script.Ready(job.id, name, job.epoch, {}, *rest))

    def _notify(self, text: str) -> None:
        self._script.send(script.Notice(text))

    def _take(self, message: script.ToMaster) -> None:
        forecaster, send = self._forecaster, self._script.send
        match message:
            case script.Submit():
                forecaster.submit(message)
            case script.Put():
                forecaster.put(message)
            case Lend():
                forecaster.lend(message)
            case Define(_, kind):
                kind.digest ^= self._salt
                self._graph.define(kind)
            case script.Site(file, line):
                self._graph.sites.append(f"{file}:{line}")
            case Fetch():
                self._fetches.append(message)
            case script.Release(request):
                self._values.release(request)
            case script.Retired(ticket, behind):
                forecaster.retire(ticket)
                self._behind, self._reports_wait = behind, False
            case script.Redo(request):
                forecaster.redo(message)
                self._reports_wait, self._progress = True, script.Progress(0, [], 0)
                send(script.Answer(request))
            case script.End(request, _, left):
                self._wanted += [version for version, _ in left]
                send(script.Answer(request))
            case Stage(_, due):
                for version in due:
                    send(Staged(version))
            case script.Try(request, ticket, trial):  # With none, it asks if inputs are kept.
                forecaster.tried.update(() if trial else [ticket])
                send(script.Tried(request, b"" if trial else b"1", message.is_aside))
            case script.Measure(request):
                send(script.Values(request, 0, [_ENDLESS_ROOM]))
                send(script.Answer(request))
            case script.Note() | script.Raising() | script.Retry() | script.Fence() | Reclaim():
                send(script.Answer(message.request))

    async def _advance(self) -> None:
        try:
            await self._report()
            for fetch in list(filter(self._is_due, self._fetches)):
                self._fetches.remove(fetch)
                await self._answer(fetch)
        except OutOfReach:
            self._halt("needs a value that no node in reach has")

    def _halt(self, reason: str) -> None:
        self._stop = self._stop or reason
        self._script.send(script.Stopped(reason))

    async def _report(self) -> None:
        graph, forecaster = self._graph, self._forecaster
        while not self._reports_wait and len(forecaster.unretired) < _MOST_UNRETIRED:
            reports = await self._reports_of(
                [*islice(forecaster.take_reporting(), _MESSAGE_REPORTS)]
            )
            forecaster.unretired += (report.ticket for report in reports if report.uses)
            settled = graph.tasks.ticket[graph.reporting.first(graph.count)]
            progress = script.Progress(settled, [], graph.cost(1, graph.count))
            if reports or progress != self._progress:
                self._progress = progress
                self._script.send(msgspec.structs.replace(progress, reports=reports))
            if not graph.reporting:
                return

    async def _reports_of(self, tasks: list[int]) -> list[Report]:
        columns, sizes, reports = self._graph.tasks, self._graph.versions.size, {}
        for task in tasks:
            size, crash = sizes[ticket := columns.ticket[task]], self._graph.crashes.get(task, "")
            known = columns.kind[task], columns.site[task], columns.state[task] == FAILED
            uses, inputs = (size, tuple(self._graph.inputs(task))) if tag_of(size) else (0, ())
            reports[ticket] = Report(ticket, *known, b"", crash, uses, -1, inputs)
        sent = [t for t, report in reports.items() if sizes[t] and report.uses <= MAX_USES_BYTES]
        for ticket, data in (await self._values.get(sent, _REPORTS)).items() if sent else ():
            if isinstance(data, Region):
                data = bytes(read_private(data.path, data.start, data.size))
            *starts, last = range(0, len(data), _PIECE_BYTES)
            for start in starts:
                self._script.send(script.Piece(ticket, data[start : start + _PIECE_BYTES]))
            reports[ticket].data = data[last:]
        self._values.release(_REPORTS)
        return list(reports.values())

    def _is_due(self, fetch: Fetch) -> bool:
        """All calls so far are checked first, since this fetch may be the end of the forecast."""
        is_checking = self._reports_wait or (self._forecaster.unretired and not self._behind)
        return fetch.early or not is_checking

    async def _answer(self, fetch: Fetch) -> None:
        graph, forecaster = self._graph, self._forecaster
        values, causes = dict[int, bytes | Region | Report | int](), dict[int, int]()
        for version in (each for each in fetch.versions if each > 0):
            task = graph.versions.producer[version]
            is_stored = forecaster.is_stored(version) and not forecaster.would_run(task)
            has_failed = graph.tasks.state[task] == FAILED and not forecaster.would_run(task)
            if has_failed and not (fetch.partial and is_stored):
                causes[version] = graph.tasks.cause[task]
            elif not is_stored and fetch.passing:
                values[version] = b""
            elif not is_stored:
                self._wanted += fetch.versions
                return self._halt("needs the result of a call that would run")
            elif fetch.most is not None and graph.versions.size[version] > fetch.most:
                values[version] = TOO_LARGE
        values |= await self._values.get({*fetch.versions} - {*values, *causes}, fetch.request)
        for first in range(0, len(fetch.versions), step := 1 if causes else _MESSAGE_VALUES):
            if (version := fetch.versions[first]) in causes:
                [values[version]] = await self._reports_of([causes[version]])
            part = [values[version] for version in fetch.versions[first : first + step]]
            self._script.send(script.Values(fetch.request, first, part))
        if all(isinstance(value, bytes) for value in values.values()):
            self._values.release(fetch.request)
        return self._script.send(script.Answer(fetch.request))


async def main() -> None:
    with temporary_folder() as folder:
        await DryMaster(folder).serve(socket.socket(fileno=int(sys.argv[1])))


if __name__ == "__main__":
    run_and_exit(main())
