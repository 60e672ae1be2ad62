#: Hangs, crashes, stopped jobs and slowness
#: A loop calls a library on a large object, and stores a result in a new list or dict that is already inside another. Each turn
#: searches all of the object: 60 ms for a graph of 40,000 nodes. Fill the list or dict first, or use two loops.
#: Shows: FAULT: the graph was searched again
. "$(dirname "$0")/job.bash"
"$PYTHON" -c "import networkx" 2> /dev/null || needs networkx
cat > job.py <<'P'
import networkx as nx, tessel
from tessel.script.gating import kinds
class Mark:
    pass
G, flow, table, met = nx.path_graph(5000), tessel.task(abs), {}, []
def turn(node):
    table[node] = {}
    table[node]["flow"] = flow(1.5)
    G.neighbors(node)
turn(0)
usual = kinds.of_holder  # It is asked once about each class that a search meets.
kinds.of_holder = lambda cls: met.append(cls) or usual(cls)
G.nodes[4999]["mark"] = Mark()
turn(1)
print(int(Mark in met))
P
finishes job.py > ../out
verdict "$(cat ../out)" "the graph was searched again"
