"""What is kept in case a task's undeclared read was stale must not take the oldest task's room."""

from unittest import mock

from tessel.core.dispatch import Dispatcher
from tessel.core.undeclared.reserve import Reserve
from tests.simulator.program import LARGE_BYTES, Call, Program
from tests.simulator.world import World, scaled_down
from tests.support.clusters import running_cluster
from tests.support.commands import TESSEL, Command
from tests.support.scripts import write_files

LOOP = """
    import os, sys, time, tessel

    GO = tessel.untracked(sys.argv[1])

    @tessel.task
    def make(megabytes, out: tessel.WriteFile):
        while megabytes == 7 and not os.path.exists(GO):
            time.sleep(0.02)
        with open(out, "wb") as file:
            file.write(os.urandom(megabytes * 10**6))

    @tessel.task
    def size(path: tessel.ReadFile):
        return os.path.getsize(path) // int(open("unit.txt").read())

    sizes = []
    for megabytes in 7, 5, 5, 0:
        make(megabytes, "step.bin")
        sizes.append(size("step.bin"))
    print(tessel.sync(sizes))
"""


def test_the_oldest_task_gets_the_room_of_later_versions(tmp_path):
    write_files(folder := tmp_path / "work", {"script.py": LOOP, "unit.txt": "1000000"})
    with running_cluster(tmp_path / "c", 2, 2, ["--store-size", "16MB"]) as cluster:
        words = [TESSEL, "run", "--cluster", cluster.folder, "script.py", tmp_path / "go"]
        with Command(words, folder=folder) as script:

            def are_stored():
                return sum(job["stored_bytes"] for job in cluster.status()["jobs"]) >= 20 * 10**6

            script.wait_for(are_stored, "two later versions")
            (tmp_path / "go").touch()
            assert (script.wait(), script.stdout) == (0, "[7, 5, 5, 0]\n"), str(script)


def test_room_is_set_aside_for_what_is_kept_within_a_unit(tmp_path):
    steps = []
    for number in range(30):
        made = 4 * number + 2
        steps.append(("call", Call(0, b"%d" % number, (), (4 * LARGE_BYTES,), 0.01)))
        steps += [("call", Call(1, b"", (made,), (20,), 0.001)), ("drop", made)]
    steps.append(("sync", [4 * number + 4 for number in range(30)]))

    def all_inputs(reserve, unit):
        return {version for task in unit for version in reserve._graph.inputs(task)}

    with (
        scaled_down(),
        mock.patch.object(Reserve, "would_keep", all_inputs),
        mock.patch.object(Dispatcher, "_book", autospec=True, side_effect=Dispatcher._book) as book,
    ):
        world = World(0, tmp_path, nodes=2)
        world.store_bytes = 10**9
        world.program = Program(steps, 10**9, varies=False)
        world.start_run()
        world.clock.run_until(lambda: False, 20)
    fused = [plan for call in book.call_args_list if len((plan := call.args[1]).tasks) > 1]
    assert fused and fused[-1].output_bytes >= 4 * LARGE_BYTES
