# The script adds records to a netCDF file that it has made, and later starts any program.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work
cat > s.py <<'P'
import os, subprocess, netCDF4, tessel
@tessel.task
def mean(year):
    return year + 0.5
with netCDF4.Dataset("o.nc", "a") as d:
    if not d.variables:
        d.createDimension("t"); d.createVariable("v", "f8", "t")
    for year in range(3):
        d["v"][len(d["v"])] = mean(year)
    print(len(d["v"]))
subprocess.run(["uname"], stdout=subprocess.DEVNULL)
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 3" ]; verdict $? "exit $status, got $got; line by line: 3"
