#: Wrong answers
#: A resume misses a new compiled module, or a new library that the script's own program, or another library, would find first.
#: Use `--fresh`.
#: Shows: FAULT: the resume gives 2
. "$(dirname "$0")/job.bash"; mkdir 1 2; export LD_LIBRARY_PATH=$PWD/1:$PWD/2
build() { echo "int model(void) { return $1; }" | cc -shared -xc - -o $1/libmodel.so; }
cat > job.py <<P
import ctypes, os, tessel
print(tessel.task(lambda: ctypes.CDLL("./driver.so").run())())
assert not os.path.exists("$D/stop"), "stop here"
P
build 2; echo "int model(void); int run(void) { return model(); }" | cc -shared -xc - -o driver.so -L2 -lmodel
stopped "$T" run job.py; build 1
got=$(run job.py); [ "$got" = 1 ]; verdict $? "the resume gives $got"
