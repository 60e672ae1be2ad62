"""A run goes again after a node's loss, unless a task may have had an outside effect."""

import asyncio
import os
import signal
import socket
from unittest.mock import Mock

import pytest

from tessel.master.outings import Outings
from tessel.node.permits import Permit
from tessel.protocol.outings import NO_EFFECTS, PERMIT, AskPermit, Confined, GivePermit
from tests.support.clusters import running_cluster
from tests.support.scripts import SCRIPT, write_files

# The effect is in an attempt that never ends, so no outcome tells of it.
LOSING = """
    import os, socket, sys, time
    import tessel

    @tessel.task
    def hold(victim, port):
        node = open(f"/proc/{os.getppid()}/stat").read().rpartition(")")[2].split()[1]
        if node == victim:
            if port:
                socket.create_connection(("127.0.0.1", port)).close()
            print("holding", file=sys.stderr, flush=True)
            time.sleep(600)
        while os.path.exists(f"/proc/{victim}/cwd"):
            time.sleep(0.05)
        return 1

    @tessel.task
    def unfit():
        return (n for n in range(3))

    ones = tessel.sync([hold(sys.argv[1], int(sys.argv[2])) for _ in range(3)])
    print(sum(ones), *tessel.sync(unfit()))
"""


@pytest.mark.parametrize("has_effect", [False, True])
def test_a_run_goes_again_after_a_loss_unless_the_node_had_an_effect(has_effect, tmp_path):
    write_files(work := tmp_path / "work", {SCRIPT: LOSING})
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        running_cluster(tmp_path / "cluster", nodes=3, slots=1) as cluster,
    ):
        victim = cluster.status()["nodes"][0]["pid"]
        port = server.getsockname()[1] if has_effect else 0
        with cluster.runner.start(work, args=[victim, port]) as running:
            running.wait_for(lambda: "holding" in running.stderr, "a task on that node")
            os.kill(victim, signal.SIGKILL)
            run = running.finish()
    if has_effect:
        assert run.status and "cannot start again" in run.stderr, str(run)
    else:
        assert (run.status, run.stdout) == (0, "3 0 1 2\n"), str(run)


def test_the_first_effect_counts_for_all_nodes_and_later_ones():
    outings = Outings(send := Mock())
    for host in "ab":
        outings.on_attached(host)
    outings.on_lost("b")
    send.assert_not_called()
    outings.on_asked()
    outings.on_lost("a")
    outings.on_attached("c")
    assert [each.args for each in send.mock_calls] == [("a", GivePermit()), ("c", GivePermit())]
    assert outings.confine() == Confined(True)


def test_no_permit_follows_the_answer_that_there_was_no_effect():
    outings = Outings(send := Mock())
    outings.on_attached("a")
    assert outings.confine() == Confined(False)
    outings.on_asked()
    outings.on_attached("b")
    send.assert_not_called()


def test_an_orphan_waits_at_its_first_effect_until_its_master_is_back(tmp_path):
    async def story():
        permit, lost, heir = Permit(), [], []
        permit.on_session(lost.append)
        permit.add_folder(tmp_path)
        assert not lost and not permit.is_awaited
        (tmp_path / NO_EFFECTS).unlink()
        while not lost:
            await asyncio.sleep(0.01)
        permit.on_session(heir.append)
        assert lost == heir == [AskPermit()]
        assert permit.is_awaited and not (tmp_path / PERMIT).stat().st_size
        permit.on_granted()
        assert (tmp_path / PERMIT).stat().st_size and not permit.is_awaited

    asyncio.run(story())
