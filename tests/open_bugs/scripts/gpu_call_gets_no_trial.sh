#: Wrong answers
#: A call with `gpus`, or on several `nodes`, does not find what an earlier task left in an installed library's private state, and
#: no trial looks for that. Have each such task set the library up, and seed it.
#: Shows: FAULT: printed 1 2
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
export CUDA_VISIBLE_DEVICES=0 TESSEL_SLOTS=2
mkdir -p w/site-packages; cd w
cat > site-packages/mesh.py <<P
_cache = {}
def area(radius):
    return _cache.setdefault("area", radius)
P
cat > s.py <<P
import os, sys, tessel
sys.path.append(os.path.abspath("site-packages"))
import mesh
@tessel.task(gpus=1)
def member(radius):
    return mesh.area(radius)
print(member(1), member(2))
P
got=$(timeout 60 "$T" run s.py 2> "$D/err"); status=$?
[ "$got" = "1 1" ] || refused $status "$D/err"
verdict $? "printed $got"
