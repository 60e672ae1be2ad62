#: Hangs, crashes, stopped jobs and slowness
#: After any edit of the script, calls that write Zarr or import xarray run again. Put those tasks in a module.
#: Shows: FAULT: 0 of 12 unchanged calls were skipped
# Tasks write Zarr stores under --reuse. The script gets a comment at its end, and all of them run
# again: each counts as having read the script's file. With control, the script gets no comment.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir job
cat > job/study.py <<'P'
import zarr
from tessel import WriteDir, task

@task
def member(store: WriteDir, number):
    zarr.open_array(str(store), mode="w", shape=(4,), dtype="f8")[:] = number + 1

for number in range(12):
    member(f"m{number}.zarr", number)
P
cd job; "$T" run --reuse --quiet study.py || broken "the first run failed"
[ -z "$CONTROL" ] && echo "# A remark." >> study.py
"$T" run --reuse --report ../report.json study.py || broken "the second run failed"
skipped=$(figure ../report.json skipped)
[ "$skipped" = 12 ]; verdict $? "$skipped of 12 unchanged calls were skipped"
