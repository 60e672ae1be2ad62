# One of three heads is down while a job does a task that cannot be repeated. The other two are lost, and the
# operator recovers from the first. Right: the resume prints the same number, or stops.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, tessel
@tessel.task
def measure():
    return os.urandom(4).hex()
print(tessel.sync(measure()))
assert os.path.exists("go"), "stop here"
P
up --heads 3 --nodes 2 --slots 1; kill -9 "$(pid head2)"
timeout 40 "$T" run job.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"
kill -9 "$(pid head0)" "$(pid head1)"; "$T" head --name head2 & started+=($!); sleep 3
timeout 30 "$T" recover --from head2 || broken "no recovery"
for _ in $(seq 10); do "$T" jobs && break; sleep 1; done
touch go; timeout 40 "$T" run job.py > second 2> err; status=$?; cat err
[ $status = 124 ] && broken "the recovered head does not serve"
cmp -s first second || refused $status err
verdict $? "exit $status, '$(cat second)'; the first run printed $(cat first)"
