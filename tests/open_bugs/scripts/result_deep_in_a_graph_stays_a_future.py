#: Wrong answers
#: A result that the script stores in a library's own dict or list reaches that library as a future, if thousands of
#: other items come before the first. Sync it first.
#: Shows: another stdout: exit status 0
# needs networkx
"""The script stores a result on the last edge of a large graph."""

import networkx as nx

from tessel import task

G = nx.path_graph(5000)
G.edges[4998, 4999]["flow"] = task(abs)(1.5)
print(nx.to_pandas_edgelist(G).dtypes)
