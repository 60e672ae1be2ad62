"""A loop does not search a large object again at each turn."""

import pytest

from tests.support.scripts import SCRIPT, write_files

LOOP = """
    import networkx as nx, numpy as np
    from tessel import ReadWrite, task
    from tessel.script.gating import kinds
    class Mark:
        pass
    @task
    def grow(state: ReadWrite[np.ndarray]):
        state += 1
    G, flow, rows, met = nx.path_graph(5000), task(abs), [], []
    def turn():
        {turn}
        nx.number_of_nodes(G)
    turn()
    usual = kinds.of_holder  # It is asked once about each class that a search meets.
    kinds.of_holder = lambda cls: met.append(cls) or usual(cls)
    G.nodes[4999]["mark"] = Mark()
    turn()
    print(Mark in met)
"""


@pytest.mark.parametrize(
    ("turn", "is_searched"),
    [
        ("row = dict(); row['flow'] = flow(1.5); rows.append(row)", False),
        ("global row; row = []; row.append(flow(1.5)); rows.append(row)", False),
        ("grow(np.zeros(2))", False),
        ("rows.append(row := dict()); row['flow'] = flow(1.5); rows.clear()", True),
    ],
)
def test_only_a_store_that_may_be_in_it_does(turn, is_searched, cluster, tmp_path):
    pytest.importorskip("networkx")
    write_files(tmp_path, {SCRIPT: LOOP.format(turn=turn)})
    outcome = cluster.runner.run(tmp_path)
    assert outcome.stdout == f"{is_searched}\n", str(outcome)
