#: Wrong answers
#: Someone else changes bytes of a file while the script or its program has those very bytes in a writable mapping,
#: as by `np.memmap`. If the program ends so, and nobody waits for it, that lasts until the next check. The resume undoes the edit unasked, saves the file,
#: and says that it could not tell.
#: Shows: (?s)FAULT: exit 0, out is 1.*out mapped into memory.*an earlier content of
# See journal/limits/edits-of-mapped-files.md. With `twin`, the script makes the second change itself.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w; cd w; printf 0 > out
cat > s.py <<P
import mmap, os, time, tessel
view = mmap.mmap(os.open("out", os.O_RDWR), 0)
view[0] += 1
if os.path.exists("$D/stop"):
    open(tessel.untracked("$D/written"), "w").close()
    view[0] += "$2" == "twin"
    while not os.path.exists(tessel.untracked("$D/edited")):
        time.sleep(0.01)
    raise RuntimeError("stop here")
P
"$PYTHON" - <<P &
import mmap, os, time
view = mmap.mmap(os.open("out", os.O_RDWR), 0)
open("$D/mapped", "w").close()
while os.path.exists("$D") and not os.path.exists("$D/written"):
    time.sleep(0.01)
if "$2" != "twin":
    view[0] += 1
open("$D/edited", "w").close()
P
await "$D/mapped"; stopped "$T" run s.py; wait
timeout 60 "$T" run s.py; status=$?
[ "$2" = twin ] && right=1 || right=2
[ "$(cat out)" = $right ]; verdict $? "exit $status, out is $(cat out)"
