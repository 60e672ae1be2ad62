#: Wrong answers
#: In a call with `nodes`, an undeclared file or listing is checked only on the function's machine, if it is used there.
#: Ranks on the others get their own disk's older copy, or none. Declare the file, or keep it on a shared file system.
#: Shows: exit 0, the ranks read: new old
. "$(dirname "$0")/machines.bash"
machines a b
# The function runs on b, which has the script's file. In the control, b has the older one.
right=b stale=a; [ "$2" = control ] && right=a stale=b
echo old > disk-$stale/table; touch -d yesterday disk-$stale/table
echo new > tmp/table; cp -p tmp/table disk-$right/table
mkdir study && cd study && cat > s.py <<P
import subprocess, tessel
@tessel.task(nodes=2)
def model():
    return subprocess.check_output([*tessel.mpirun(2), "cat", "$D/tmp/table"], text=True)
print(*sorted(model().split()))
P
got=$(timeout 100 "$T" run s.py 2> "$D/err"); status=$?; cat "$D/err"
[ "$status $got" = "0 new new" ] || refused $status "$D/err"
verdict $? "exit $status, the ranks read: $got; line by line: new new"
