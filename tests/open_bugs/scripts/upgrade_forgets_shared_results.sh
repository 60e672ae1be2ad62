# A job is stopped under 0.1.0, after a task has returned one of its argument's dicts. It is resumed under this release.
# Right: the sequential output, or an error and no output. The fault: a wrong line is printed before the error.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; old=$TESSEL_010; [ -x "$old" ] || broken "no 0.1.0"
cat > job.py <<'P'
import os, tessel
@tessel.task
def best_of(members):
    return max(members, key=lambda member: member["skill"])
members = [{"skill": 1}, {"skill": 3}]
best = tessel.sync(best_of(members))
if os.path.exists("stop"):
    raise RuntimeError("stop here")
best["chosen"] = True
print("chosen:", [member["skill"] for member in members if member.get("chosen")])
P
want=$("$T" run --sequential job.py)
touch stop; timeout 60 "$old" run job.py 2> err; grep -q "stop here" err || broken "$(cat err)"; rm stop
got=$(timeout 60 "$T" run job.py 2> err); status=$?; cat err
[ "$status $got" = "0 $want" ] || { [ $status = 1 ] && [ -z "$got" ] && grep -q '^tessel\|TaskMisuse' err; }
verdict $? "exit $status, $got; sequential: $want"
