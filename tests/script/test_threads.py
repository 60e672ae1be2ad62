"""Tessel's threads may run at any point of a call, also inside one that allocates in a loop."""

from tests.support.scripts import write_files

CHAINS = """
    import gc, sys, time
    from tessel import ReadWrite, sync, task

    @task
    def step(state: ReadWrite[dict], params):
        state["n"] += 1

    def give_way(phase, details, last=[None, 0]):
        # Many collections at one instruction: compiled code is going through something long.
        place = sys._getframe(1).f_code, sys._getframe(1).f_lasti
        last[:] = place, last[1] + 1 if place == last[0] else 0
        if last[1] == 20:
            time.sleep(0.2)

    gc.callbacks.append(give_way)
    gc.set_threshold(20, 10**6, 10**6)
    states = [{"n": 0} for _ in range(4500)]
    for state in states:
        for year in range(3):
            step(state, {"year": year})
    print({state["n"] for state in sync(states)})
"""


def test_versions_are_dropped_while_a_call_goes_through_its_tables(cluster, tmp_path):
    write_files(tmp_path, {"script.py": CHAINS})
    outcome = cluster.runner.run(tmp_path)
    assert (outcome.status, outcome.stdout) == (0, "{3}\n"), str(outcome)
