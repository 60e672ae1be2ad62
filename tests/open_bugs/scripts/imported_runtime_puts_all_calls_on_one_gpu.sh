#: Wrong answers
#: If a library looks for devices as it is imported, all of a node's `gpus=1` calls use its first. Import it in the task.
#: Varies: only a sleep orders it.
#: Shows: FAULT: devices that two calls used at once:
# An installed library starts its GPU runtime as it is imported. That happens once, in the process that workers are forked
# from, which has all of the node's devices. So every call with gpus=1 works on the node's first one.
# The control imports the library in the task. A refusal would do too.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
"$PYTHON" -m venv --without-pip env && site=$(echo env/lib/python*/site-packages) || broken "no venv"
"$PYTHON" -c 'import site; print(f"import site; site.addsitedir({site.getsitepackages()[0]!r})")' > "$site/tessel.pth"
mkdir "$site/standin" work
cc -shared -fPIC -x c -o "$site/standin/runtime.so" - <<'C' || broken "needs cc"
#include <stdlib.h>
static int first = -1;
int device(void) { return first < 0 ? first = atoi(getenv("CUDA_VISIBLE_DEVICES")) : first; } /* It looks once. */
C
cat > "$site/standin/__init__.py" <<'P'
import ctypes, os
device = ctypes.CDLL(os.path.join(os.path.dirname(__file__), "runtime.so")).device
HAS_GPU = device() >= 0
P
cd work
cat > study.py <<P
import itertools, time, tessel
$([ "$2" = control ] || echo import standin)

@tessel.task(gpus=1)
def train(seed):
    import standin
    start = time.monotonic()
    time.sleep(3)
    return standin.device(), start, time.monotonic()

pairs = itertools.combinations(tessel.sync([train(seed) for seed in range(4)]), 2)
print(sorted({a[0] for a, b in pairs if a[0] == b[0] and a[1] < b[2] and b[1] < a[2]}))
P
got=$(CUDA_VISIBLE_DEVICES=0,1,2,3 TESSEL_SLOTS=4 timeout 120 ../env/bin/python "$T" run study.py 2> ../err); status=$?
refused $status ../err && grep -q 'study.py' ../err && verdict 0 "it was refused"
[ $status = 0 ] || broken "the run failed: $(tail -1 ../err)"
[ "$got" = "[]" ]; verdict $? "devices that two calls used at once: $got"
