"""What a release has stored opens whole, and another format is refused by name.

The archives in `stored/` come from `make_stored_job.py`.
"""

import zipfile
from pathlib import Path

import pytest

from tessel.core.hosts import Halt
from tessel.core.ledger import Ledger, read_batches
from tessel.core.master import Master, Spool
from tessel.core.step import Outbox
from tessel.node.directory import DataDirectory
from tessel.protocol.heads import JobRecord
from tessel.store.disk import Disk
from tessel.store.parts import checksum
from tessel.store.shelf import Shelf
from tessel.values import codec
from tests.support.scripts import read_files


@pytest.fixture(params=["ledger-1-packs-1.zip", "ledger-2-packs-1.zip"])
def stored(request, tmp_path):
    with zipfile.ZipFile(Path(__file__).with_name("stored") / request.param) as archive:
        archive.extractall(tmp_path)
    return tmp_path


def entries_of(stored):
    return [path.read_bytes() for path in sorted(stored.glob("ledger/*"))]


def load(entries, folder, old_results="redo"):
    spool = Spool(("master", 0), Shelf(Disk(folder / "spool")), None)
    return Master(JobRecord("job", 2, len(entries)), entries, 10**6, spool, 0.0, 0, old_results)


def test_a_stored_ledger_says_how_many_tasks_an_earlier_release_did(stored):
    with pytest.raises(Halt, match="an earlier release did 6 of this job's tasks"):
        load(entries_of(stored), stored, "")


@pytest.mark.parametrize("stored", ["ledger-2-packs-1.zip"], indirect=True)
def test_a_stored_ledger_and_its_packs_open_whole(stored):
    master = load(entries_of(stored), stored, "take")
    graph, records = master.graph, master.resume._records
    directory = DataDirectory(stored / "node", 0)
    [job] = directory.stored_jobs()
    disk, versions, values = directory.open_disk(job), records.results, {}
    owners = {row: one for one in range(1, records.count) for row in records.versions([one])}
    for version, record in owners.items():
        if number := versions.extent[version]:
            extent = graph.extents[number]
            assert checksum(disk.read(extent, 0, extent.size)) == extent.checksum
            data = disk.read(extent, versions.start[version], versions.size[version])
            assert checksum(data) == versions.checksum[version]
            [values[records.place[record]]] = codec.decode(bytearray(data))
    assert values.pop(2) == {"length": 2**20 + 1}
    lengths = {3: 10, 4: 2000, 5: 5000, 6: 2**20}
    assert {task: array.tobytes() for task, array in values.items()} == {
        task: b"\7" * length for task, length in lengths.items()
    }
    assert disk.load_mark()[0] == 1


def test_a_ledger_of_another_format_is_refused(stored):
    entries = entries_of(stored)
    entries[-1] = bytes([99]) + entries[-1][1:]
    with pytest.raises(Halt, match="ledger has format 99"):
        load(entries, stored)


def test_packs_of_another_format_are_refused_and_left_alone(stored):
    (stored / "node/packs-1").rename(stored / "node/packs-99")
    before = read_files(stored)
    with pytest.raises(SystemExit, match="packs-99 is in a format"):
        DataDirectory(stored / "node", 0)
    assert read_files(stored) == before


def test_a_batch_that_a_crash_cut_short_is_ignored():
    entries, outbox = [], Outbox()
    for epoch in 1, 2:
        ledger = Ledger(epoch, len(entries), outbox)
        ledger.batch.notes["long"] = bytes([epoch]) * 2_500_000
        ledger.flush()
        *early, last = outbox.take().append.entries
        entries += early
    assert len(entries) == 4 and list(read_batches(entries)) == []
    entries.append(last)
    assert [batch.notes for batch in read_batches(entries)] == [{"long": b"\2" * 2_500_000}]
