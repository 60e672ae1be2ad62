#: Correct scripts that are refused
#: A resume, if the script moved a file in from an untracked place, and then wrote to it through a mapping
#: that it had made there. The same goes for a forked child whose parent has unmapped the file. Add `--undo`.
#: Shows: (?s)FAULT: exit 1.*out, and so has someone else
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
cat > s.py <<P
import mmap, os, tessel
with open(draft := tessel.untracked("$D/draft"), "w+b", buffering=0) as file:
    file.write(b"1")
    mapped = mmap.mmap(file.fileno(), 0)
os.utime(draft, (1, 1))
os.rename(draft, "out")
mapped[:] = b"2"
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
timeout 120 "$T" run s.py; status=$?
verdict $status "exit $status"
