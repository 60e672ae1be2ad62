#: Hangs, crashes, stopped jobs and slowness
#: Both copies of a result are lost, and it has bytes that were never set, as `masked_all` and `cKDTree` do: the
#: job stops, and needs `--fresh`.
#: Shows: FAULT: the resume exits with 1
# A repeatable task returns a `masked_all` array (or, with `tree`, SciPy's cKDTree). Both copies are lost.
# Right: it is remade. Second argument: `control` starts from zeros.
. "$(dirname "$0")/lib.bash"
cat > job.py <<P
import os, numpy as np, scipy.spatial, tessel
@tessel.task
def land_only():
    np.random.default_rng().random(100)  # Earlier work leaves its bytes in freed memory.
    if "$2" == "tree":
        return scipy.spatial.cKDTree(np.arange(1000.0).reshape(-1, 2))
    field = np.ma.array(np.zeros(100), mask=True) if "$2" == "control" else np.ma.masked_all(100)
    field[:5] = 1
    return field
print(tessel.sync(land_only()).size)
assert not os.path.exists("stop"), "stop here"
P
up --nodes 2 --slots 1; stopped "$T" run job.py; "$T" down > /dev/null; rm -r cluster/data/node?; up
timeout 90 "$T" run job.py; status=$?; verdict $status "the resume exits with $status"
