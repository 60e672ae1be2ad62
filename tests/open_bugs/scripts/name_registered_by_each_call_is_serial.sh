#: Hangs, crashes, stopped jobs and slowness
#: Each call of a task registers a colormap, CSV dialect or media type of its own. The run starts again, and those calls wait for each
#: other. Pass the object itself, and no name.
#: Shows: FAULT: .*starts again, and calls of member .* wait
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import csv, tessel
@tessel.task
def member(k):
    csv.register_dialect(f"member{k}", delimiter=";")
    return k + 1
print([member(k) for k in range(4)])
P
finishes job.py > ../out 2> ../err
[ "$(cat ../out)" = "[1, 2, 3, 4]" ] || broken "it printed $(cat ../out)"
! grep -q "starts again" ../err; verdict $? "$(grep "starts again" ../err)"
