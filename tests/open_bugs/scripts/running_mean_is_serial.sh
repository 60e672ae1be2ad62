#: Hangs, crashes, stopped jobs and slowness
#: Calls run one at a time if they update an `Accumulate` by a method that reads its fields, or a part of it inside
#: a `try`. Add to sums and counts, after the `try`.
#: Shows: FAULT: notices of waiting: 1
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER TESSEL_PROGRESS
cat > job.py <<'P'
import tessel
class Total:
    value = 0
    def add(self, x):
        self.value += (x - self.value) / 2
@tessel.task
def run(total: tessel.Accumulate[Total], x):
    total.add(x)
total = Total()
for member in range(6):
    run(total, member)
print(total.value)
P
timeout 60 "$T" run job.py 2> "$D/tmp/err" || broken "$(cat "$D/tmp/err")"
count=$(grep -c "wait for the last update" "$D/tmp/err")
verdict "$count" "notices of waiting: $count"
