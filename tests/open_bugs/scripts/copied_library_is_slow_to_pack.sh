#: Hangs, crashes, stopped jobs and slowness
#: A library that is on `PYTHONPATH`, and not installed, is sent as your own code. With Dask, the first call takes a minute, and the
#: calls then run in the script. Install it, as by `pip install --target`.
#: Shows: FAULT: .* True
. "$(dirname "$0")/job.bash"
large "a minute"
dask=$("$PYTHON" -c 'import dask.array; print(*dask.__path__)') || needs Dask
mkdir ../lib && cp -r "$dask" ../lib || broken "no copy"
[ "$CONTROL" ] || export PYTHONPATH=$D/lib
cat > job.py <<'P'
import os, dask.array, tessel
SCRIPT = os.getpid()
@tessel.task
def member(size):
    return dask.array.ones(size).sum().compute(scheduler="sync"), os.getpid() == SCRIPT
print(*member(10))
P
finishes job.py > ../out
[ "$(cat ../out)" = "10.0 False" ]; verdict $? "after $SECONDS s, the sum and whether it ran in the script: $(cat ../out)"
