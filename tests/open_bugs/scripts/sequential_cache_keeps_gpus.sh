#: Wrong answers
#: Under `--sequential`, Python code that remembers `CUDA_VISIBLE_DEVICES` shows later calls the first call's GPUs.
#: Give every call the same `gpus`.
#: Shows: FAULT: exit 0, the calls saw 1 1 GPUs
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<P
import functools, os, tessel
@functools.cache
def count():
    return len(os.environ["CUDA_VISIBLE_DEVICES"].split(","))
@tessel.task
def train():
    return count()
print(train.options(gpus=1)(), train.options(gpus=2)())
P
seen=$(CUDA_VISIBLE_DEVICES=0,1 "$T" run --sequential job.py 2> "$D/err"); status=$?
[ "$status $seen" = "0 1 2" ] || refused $status "$D/err"; verdict $? "exit $status, the calls saw $seen GPUs"
