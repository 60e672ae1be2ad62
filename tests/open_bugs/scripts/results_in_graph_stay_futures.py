#: Wrong answers
#: Results that the script stores in a library's own dicts reach that library as futures. Sync them first.
#: Shows: another stdout: exit status 0
# needs networkx
"""The script stores results on a graph's edges, and NetworkX makes a frame of them.

The column holds futures, so `describe` leaves it out. It passes with `G.add_edge(a, b, flow=flow(a))`.
"""

import networkx as nx

from tessel import task


@task
def flow(reach):
    return 1.5 * (reach + 1)


G = nx.path_graph(3)
for a, b in G.edges:
    G.edges[a, b]["flow"] = flow(a)
print(nx.to_pandas_edgelist(G).describe().loc["mean"].to_dict())
