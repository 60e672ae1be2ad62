#: Wrong answers
#: A resume skips undone work behind an untracked download unasked, if it only lists that work's folder, and has written
#: other files there. Unpack into a folder of its own.
#: Shows: FAULT: exit 0, found 0
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import glob, os, tessel
open("log", "w").close()
if not os.path.exists(archive := tessel.untracked("../ctl/archive")):
    open(archive, "w").close(), open("part.nc", "w").close()
assert not os.path.exists(tessel.untracked("$D/stop")), "stop here"
print(len(glob.glob("*.nc")))
P
stopped "$T" run job.py
found=$(run job.py 2> ../err); status=$?
[ "$found" = 1 ] || refused $status ../err; verdict $? "exit $status, found $found"
