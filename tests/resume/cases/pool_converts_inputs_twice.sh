# A multiprocessing pool of the script converts the inputs in place, and tasks then read them.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work; printf 300 > tas
cat > s.py <<'P'
import multiprocessing, os, pathlib, tessel
@tessel.task
def load(path: tessel.ReadFile):
    return int(path.read_text())
def convert(path):
    path.write_text(str(int(path.read_text()) - 273))
with multiprocessing.get_context("fork").Pool(1) as pool:
    pool.map(convert, [pathlib.Path("tas")])
print(load(pathlib.Path("tas")))
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 27" ]; verdict $? "exit $status, got $got; line by line: 27"
