#: Correct scripts that are refused
#: A resume, if the script mapped part of a file for writing and left over 64 MiB of it out, or 1 GiB summed over its mappings and writes.
#: The same goes if the run outlived a process that was killed in the middle of a write. Add `--undo`.
#: Shows: (?s)FAULT: exit 1.*out, and so has someone else
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir w && cd w
truncate -s 65M out
cat > s.py <<P
import mmap, os, tessel
mmap.mmap(os.open("out", os.O_RDWR), 1)[:] = b"1"
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
stopped "$T" run s.py
timeout 120 "$T" run s.py; status=$?
verdict $status "exit $status"
