"""Heads that come back with an old, empty, corrupt or full disk."""

import asyncio
import contextlib
import os
import shutil
import sqlite3

import pytest

from tessel.protocol import heads as wire
from tests.cluster.heads import Heads, refusal
from tests.support.commands import tessel, wait_until


class Ledger:
    """A job, and every entry that the heads have acknowledged."""

    def __init__(self, heads):
        self.heads, self.entries = heads, []
        self.job = heads.run(lambda client: client.open_job("job", "ann", fresh=False))

    def append(self, count=5):
        async def scenario(client):
            for _ in range(count):
                entry = os.urandom(20).hex().encode()
                await client.append(self.job, len(self.entries), entry)
                self.entries.append(entry)

        self.heads.run(scenario)

    def pages(self):
        question = wire.ReadLedger(self.job.id, 0)
        return self.heads.run(lambda client: client.ask_all(question, 60))

    def check(self):
        """Every head that runs gives the whole ledger, and it can still be extended."""
        self.heads.wait_ready()
        pages = self.pages()
        for number in self.heads.commands:
            assert pages[f"head{number}"] == wire.Page(self.entries, len(self.entries))
        self.append(1)


@pytest.fixture
def three(etcd, tmp_path):
    with Heads(tmp_path, 3) as heads:
        yield heads.start().wait_ready()


def overwrite(path, old, new):
    content = path.read_bytes()
    assert old in content
    path.write_bytes(content.replace(old, new))


def test_an_old_disk_and_a_lagging_member_cannot_roll_commits_back(three, tmp_path):
    ledger = Ledger(three)
    ledger.append()
    three.kill()
    shutil.copytree(three.disk(1), tmp_path / "backup")
    three.start()
    ledger.check()
    three.kill(2)
    ledger.append()  # Only heads 0 and 1 have these.
    three.kill()
    shutil.rmtree(three.disk(1))
    shutil.move(tmp_path / "backup", three.disk(1))
    three.start(1, 2)
    for number in 1, 2:
        three.wait_for_problem(number, "waits for head0")
    assert all(isinstance(page, wire.Unavailable) for page in ledger.pages().values())
    three.start(0)
    ledger.check()


def test_a_whole_restart_survives_an_empty_disk_and_then_a_corrupt_one(three):
    ledger = Ledger(three)
    ledger.append()
    three.kill()
    shutil.rmtree(three.disk(2))
    three.start()
    ledger.check()
    three.kill()
    for log in three.disk(1).glob("etcd/member/wal/*.wal"):
        overwrite(log, ledger.entries[0], bytes(40))
    three.start()
    ledger.check()
    assert "etcd cannot load" in three.commands[1].stderr


@pytest.mark.parametrize("part", [b"/owner/", b"tessel/", b"/ledger/", None])
def test_changed_bytes_that_etcd_accepts_are_found_and_replaced(three, part):
    ledger = Ledger(three)
    ledger.append()
    database = three.disk(2) / "etcd/member/snap/db"
    wait_until(lambda: ledger.entries[-1] in database.read_bytes(), "etcd to write its database")
    three.kill()
    part = part or ledger.entries[1]
    overwrite(database, part, part.upper())
    three.start()  # With equal logs, heads 1 and 2 start first.
    ledger.check()


def test_a_survivor_carries_on_when_the_other_two_return(three):
    ledger = Ledger(three)
    three.kill(0)
    ledger.append()
    three.kill(1)
    shutil.rmtree(three.disk(1))
    three.start(0, 1)
    ledger.check()


def test_the_operator_can_give_up_on_lost_heads(three):
    ledger, where = Ledger(three), ("--cluster", three.cluster.path)
    ledger.append()
    assert "nothing to recover" in refusal("recover", *where)
    three.kill()
    three.start(0, 1).wait_for_problem(0, "tessel recover")
    three.wait_for_problem(1, "tessel recover")
    tessel("recover", *where)
    ledger.check()
    ledger.append()

    three.kill()
    for number in 1, 2:
        shutil.rmtree(three.disk(number))
    three.start().wait_for_problem(0, "tessel recover --from head0")
    tessel("recover", *where, "--from", "head0")
    three.wait_ready()
    kept = three.run(lambda client: client.read(ledger.job.id))
    assert kept == ledger.entries[: len(kept)]
    assert len(kept) >= 5  # Those of before the previous restart.


def test_etcd_is_not_set_up_twice(three):
    three.kill()
    for number in three.numbers:
        shutil.rmtree(three.disk(number))
    three.start().wait_for_problem(0, "no head has its records")


def test_full_records_hold_appends_back_until_a_job_is_discarded(etcd, tmp_path):
    async def scenario(client):
        hog, modest = [await client.open_job(name, "ann", False) for name in ("hog", "modest")]
        for index in range(26):
            await client.append(hog, index, os.urandom(wire.MAX_ENTRY_BYTES))
        for number in heads.numbers:
            await asyncio.to_thread(heads.wait_for_problem, number, "tessel discard")
        held = asyncio.create_task(client.append(modest, 0, b"held"))
        await client.fence(modest)
        assert not held.done()
        await client.ask(wire.CancelJob(hog.id, hog.epoch, discard=True))
        await held
        # Twice the quota passes through, which history would not allow.
        for round in range(8):
            job = await client.open_job(f"job{round}", "ann", False)
            for index in range(8):
                await client.append(job, index, os.urandom(wire.MAX_ENTRY_BYTES))
            await client.finish(job)
        assert await client.read(modest.id) == [b"held"]

    with Heads(tmp_path, 3, etcd_quota=34 * 2**20) as heads:
        heads.start().wait_ready().run(scenario)


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ("UPDATE records SET value = zeroblob(48) WHERE key LIKE 'ledger/%2'", "checksum"),
        ("DELETE FROM records WHERE key LIKE 'ledger/%2'", "missing"),
    ],
)
def test_a_damaged_ledger_is_never_served(tmp_path, change, complaint):
    with Heads(tmp_path, 1) as heads:
        ledger = Ledger(heads.start())
        ledger.append()
        heads.kill()
        edit_records(heads, change)
        heads.start().wait_ready()
        assert complaint in ledger.pages()["head0"].reason
        assert "corrupt" in heads.state(0).problem


def test_records_from_before_volumes_open_whole_and_are_stamped_anew(tmp_path):
    with Heads(tmp_path, 1) as heads:
        ledger = Ledger(heads.start())
        ledger.append()
        heads.kill()
        edit_records(heads, "UPDATE records SET value = x'31' WHERE key = 'format'")
        heads.start()
        ledger.check()
        heads.kill()
        assert edit_records(heads, "SELECT value FROM records WHERE key = 'format'") == [(b"2",)]


def test_records_of_another_format_are_refused(tmp_path):
    with Heads(tmp_path, 1) as heads:
        heads.start().wait_ready().kill()
        edit_records(heads, "UPDATE records SET value = x'39' WHERE key = 'format'")
        assert heads.start().commands[0].wait() == 1
        assert "the records have format 9" in heads.commands[0].stderr


def edit_records(heads, statement):
    database = sqlite3.connect(heads.disk(0) / "records.sqlite", isolation_level=None)
    with contextlib.closing(database):
        return database.execute(statement).fetchall()
