# The script saves a result by a plain to_zarr, and later starts any program.
# control: the run does not stop.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
mkdir work; cd work
cat > s.py <<'P'
import os, subprocess, tessel, xarray
@tessel.task
def mean(year):
    return year + 0.5
xarray.Dataset({"v": mean(1)}).to_zarr("o.zarr")
print("saved")
subprocess.run(["uname"], stdout=subprocess.DEVNULL)
assert os.path.exists(tessel.untracked("go")), "stop here"
P
[ "$2" = control ] || { "$T" run s.py > ../first 2> ../err; grep -q "stop here" ../err || broken "$(cat ../err)"; }
touch go; got=$("$T" run s.py 2> ../err); status=$?; tail -3 ../err
[ "$status $got" = "0 saved" ]; verdict $? "exit $status, got $got; line by line: saved"
