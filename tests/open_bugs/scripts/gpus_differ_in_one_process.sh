#: Correct scripts that are refused
#: A call with `gpus` runs in the script, as under `--sequential` or `--check`, and the script has other devices and has
#: loaded a GPU's runtime. Set `CUDA_VISIBLE_DEVICES` to the call's devices.
#: Shows: FAULT: exit 1: .*runtime.so may look for them only once
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w
cc -shared -fPIC -xc - -o runtime.so <<C || broken "no compiler"
#include <stdlib.h>
int has_gpu(void) { return *getenv("CUDA_VISIBLE_DEVICES") != 0; }
C
cat > s.py <<P
import ctypes, tessel
@tessel.task(gpus=1)
def train():
    return ctypes.CDLL("./runtime.so").has_gpu()
print(train())
P
printed=$(CUDA_VISIBLE_DEVICES=0,1 "$T" run --sequential s.py 2> "$D/err"); status=$?
[ "$status $printed" = "0 1" ]; verdict $? "exit $status: $(cat "$D/err")"
