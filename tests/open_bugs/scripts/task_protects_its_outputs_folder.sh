#: Hangs, crashes, stopped jobs and slowness
#: A task that write-protects the folder of its `WriteFile` stops the job with a `PermissionError`. Protect it in the
#: script.
#: Shows: (?s)FAULT: exit 1.*PermissionError
# Right: the output is there. control: the task leaves the folder writable.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
guest() { if [ "$(id -u)" = 0 ]; then setpriv --bounding-set=-dac_override "$@"; else "$@"; fi; }
guest true || needs "a way to obey permissions"
mkdir -p work/member; cd work
cat > ../job.py <<'P'
import pathlib, sys, tessel
@tessel.task
def run(out: tessel.WriteFile, mode):
    out.write_text("result")
    out.parent.chmod(mode)
run(pathlib.Path("member/out"), 0o750 if "control" in sys.argv else 0o550)
P
guest timeout 60 "$T" run ../job.py "$2"; status=$?; chmod u+w member
[ "$status $(cat member/out)" = "0 result" ]; verdict $? "exit $status, the folder has '$(ls member)'"
