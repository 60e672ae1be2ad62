#: Hangs, crashes, stopped jobs and slowness
#: Calls get a dict of unsorted matrices or of datasets with chunks, and each sorts or loads one. The run starts again, with all
#: calls in the script. Pass each call only its own.
#: Varies: later calls must be made before those that sort have ended.
#: Shows: in the script: [1-9]
. "$(dirname "$0")/job.bash"
"$PYTHON" -c 'import scipy' || needs SciPy
cat > s.py <<P
import os, numpy as np, scipy.sparse as sp, tessel
from scipy.sparse.linalg import spsolve
D = sp.diags([1.0, -2.0, 1.0], [-1, 0, 1], shape=(20, 20)).tocsr()
operators = {k: sp.identity(20, format="csr") + k * (D @ D) for k in (0.1, 0.2, 0.3)}
${CONTROL:+[each.sum_duplicates() for each in operators.values()]}
@tessel.task
def run(k, member): return spsolve(operators[k], np.full(20, member)).sum(), os.getpid()
results = [run(k, member) for k in operators for member in range(4)]
print(sum(pid == os.getpid() for _, pid in results))
P
finishes s.py > ../out 2> ../err
verdict "$(cat ../out)" "calls in the script: $(cat ../out)"
