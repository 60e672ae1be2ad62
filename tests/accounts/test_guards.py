"""What members make of an account that speaks for itself, and not through Tessel's commands."""

import asyncio
import contextlib
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from tessel.net.cluster import Cluster
from tessel.net.connection import Credentials, connect
from tessel.net.head_client import HeadClient
from tessel.node.cores import Cores
from tessel.node.shared_cores import LentCores
from tessel.protocol import branches, nodes, volumes
from tessel.protocol import heads as wire
from tessel.protocol.framing import FrameReader, ProtocolError
from tessel.store.parts import checksum
from tessel.store.peers import Peers
from tessel.system.removal import discard_folder
from tests.support.clusters import running_cluster
from tests.support.commands import tessel


@pytest.fixture(scope="module")
def clusters(tmp_path_factory):
    """One cluster as its owner, Ann and Bob see it."""
    folder = tmp_path_factory.mktemp("guards")
    with running_cluster(folder / "owner", slots=1, options=["--tls"]) as cluster:
        for name in "ann", "bob":
            tessel("admit", name, "--as-owner", "--cluster", cluster.folder, "--to", folder / name)
        yield [Cluster(folder / name) for name in ("owner", "ann", "bob")]


def with_clients(clusters, scenario):
    async def main():
        with contextlib.ExitStack() as stack:
            clients = [stack.enter_context(contextlib.closing(HeadClient(c))) for c in clusters]
            await scenario(*clients)

    asyncio.run(main())


def test_a_head_answers_an_account_only_about_its_own_jobs(clusters):
    async def scenario(owner, ann, bob):
        jobs = [await one.open_job("study", "ann", fresh=False) for one in (owner, ann)]
        posing = await bob.open_job("study", "ann", fresh=True)
        assert len({job.id for job in (*jobs, posing)}) == 3
        admission = clusters[2].settings().credential.admission
        questions = [wire.ListAdmitted(), wire.Admit(admission), wire.DrainNode("node0", False)]
        questions += [wire.Recover(None), wire.AskStanding(), wire.ReadLedger(posing.id, -1)]
        for job in jobs:
            questions += [
                wire.ReadLedger(job.id, 0),
                wire.Append(job, 0, b"x"),
                wire.FinishJob(job),
            ]
            questions += [wire.CancelJob(job.id, 1, True), wire.Fold(job, volumes.fold(0, [b""]))]
        for question in questions:
            with pytest.raises(wire.Fenced, match="bob may act only on its own jobs"):
                await bob.ask(question)
        tag = clusters[1].settings().credential.admission.account.tag
        listed = (await bob.ask(wire.ListJobs("ann", tag))).jobs
        assert {job.user for job in listed} == {"bob"}
        await owner.fence(jobs[0]), await ann.fence(jobs[1])

    with_clients(clusters, scenario)


def test_an_account_cannot_make_the_records_look_damaged(clusters):
    async def scenario(owner, ann, _):
        job, entries = await ann.open_job("folds", "ann", fresh=True), [b"%d" % n for n in range(9)]
        for index, entry in enumerate(entries):
            await ann.append(job, index, entry)
        for first, end in (0, 5), (3, 8), (7, 6), (8, 12):
            volume = replace(volumes.fold(first, entries[first:end]), end=end)
            await ann.ask(wire.Fold(job, volume))
        assert await ann.read(job.id) == entries
        assert len((await ann.ask(wire.ReadLedger(job.id, 0))).entries) == 5
        assert not (await owner.ask(wire.Survey(nodes=False))).problem

    with_clients(clusters, scenario)


@pytest.mark.parametrize(
    "message",
    [
        wire.Join(wire.Presence(wire.Member("mine", "here", ("127.0.0.1", 0), 1, 1), 0, 1, "")),
        wire.JobReport(wire.JobRecord("0" * 32, 1, 0), wire.JobStatus(0, 0, 0, 0, 0)),
        wire.Demand("bob", wire.Needs(1, 1, []), {"node0": float("nan")}, True),
    ],
    ids=lambda message: type(message).__name__,
)
def test_a_head_hangs_up_on_an_account_that_oversteps(clusters, message):
    async def scenario():
        bob, closed = clusters[2], asyncio.Event()
        address = bob.head_address(bob.settings().heads[0])
        line = await connect(address, bob.credentials(), wire.FromHead, lambda _: None)
        line.on_close = closed.set
        line.send(message)
        await closed.wait()
        assert "bob may not send" in str(line.error)

    asyncio.run(scenario())


def test_a_credential_opens_only_its_own_accounts_part_of_a_node(clusters):
    async def scenario(owner, ann, _):
        address = (await owner.ask(wire.Survey(nodes=True))).nodes[0].presence.member.address
        job = (await ann.open_job("kept", "ann", fresh=True)).id

        async def ask(cluster, request):
            answers = asyncio.Queue()
            Peers(cluster.credentials()).ask(address, request, answers.put_nowait)
            return await answers.get()

        for cluster in clusters:  # A branch may take long to start.
            while not await ask(cluster, nodes.Echo(0, None)):
                await asyncio.sleep(0.05)
        extent = nodes.Extent(nodes.pack_number(1, 1), 0, 6, checksum(b"secret"))
        assert await ask(clusters[1], nodes.Keep(0, job, [extent], [b"secret"], address)) == b""
        read = nodes.Read(0, job, extent, 0, 6, False)
        assert [await ask(cluster, read) for cluster in clusters[1:]] == [b"secret", None]
        bobs = clusters[2].credentials()
        for place in address, clusters[0].head_address(clusters[0].settings().heads[0]):
            for card in b"", clusters[1].credentials().card:
                posing = Credentials(bobs.key, bobs.tls_folder, card=card)
                posing.client_tls.verify_mode = 0  # He would accept any member.
                with pytest.raises((ProtocolError, ConnectionError)):
                    await connect(place, posing, nodes.Reply, lambda _: None)

    with_clients(clusters, scenario)


def test_a_branch_can_block_no_queue_and_keeps_no_cores_when_it_ends():
    cores, sent = Cores(2, 100), []
    lent = LentCores(cores, "ann", sent.append)
    lent.on_message(branches.Queued(1, 1, 99, 999, 0))
    lent.on_message(branches.Queued(1, 2, 1, 0, 0))
    assert (sent, cores.busy_cores) == ([branches.Started(1, [])], 2)
    for wrong in branches.Queued(1, 1, 1, 0, 0), branches.HandedOver(2, 2), branches.Released(3):
        with pytest.raises(ProtocolError):
            lent.on_message(wrong)
    lent.take_back()
    assert (cores.busy_cores, cores.tenants, len(sent)) == (0, [], 1)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_never_goes_by_names_through_another_accounts_folder(tmp_path):
    (theirs := tmp_path / "local/accounts/tag").mkdir(parents=True)
    (theirs / "file").touch()
    os.chown(theirs, 61001, 61001)
    with mock.patch("shutil.rmtree"):  # As if the account had kept adding files.
        discard_folder(tmp_path / "local")
    assert (theirs / "file").exists()


@pytest.mark.parametrize(
    "frame",
    [b"\x94\xa6Report\0\0\x81\xa1\xff\0", b"\x93\xa4Left\0" + b"\x91" * 2_000_000 + b"\0"],
    ids=["bad text", "deep nesting"],
)
def test_no_frame_from_a_branch_ends_its_node(frame):
    with pytest.raises(ProtocolError):
        list(FrameReader(branches.FromBranch).feed(len(frame).to_bytes(4) + frame))
