# A library that `dlopen` would now find first runs its users again.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"; mkdir 1 2; export LD_LIBRARY_PATH=$PWD/1:$PWD/2
build() { echo "int model(void) { return $1; }" | cc -shared -xc - -o $1/libmodel.so; }
cat > job.py <<P
import ctypes, os, tessel
print(tessel.task(lambda: ctypes.CDLL("libmodel.so").model())())
assert not os.path.exists("$D/stop"), "stop here"
P
build 2; stopped "$T" run job.py; build 1
got=$(run job.py); [ "$got" = 1 ]; verdict $? "the resume gives $got"
