"""A script that reads nothing, as when it is paused, costs its master no memory."""

from tessel.master.observer import Observer
from tests.simulator.world import World, scaled_down


@scaled_down()
def test_snapshots_wait_for_a_script_that_is_behind_and_no_news_is_lost(tmp_path):
    world, sent = World(0, tmp_path), []
    world.start_run()
    master = world.run.master
    observer = Observer(master, sent.append)
    for second in range(100):
        master.now += 1
        master.deliveries.script_is_behind = second < 99
        master.roster.lost += ["a node"] * (second == 10)
        observer.tick()
    assert [snapshot.lost_nodes for snapshot in sent] == [["a node"]]
