#: Lost data
#: A task can remove or add a file in an undeclared folder that an earlier task write-protects. Sync the earlier call
#: first.
#: Shows: FAULT: exit 0, the archive has ''
# Right: the removal is denied, as it is line by line. control: the script syncs the first call.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
guest() { if [ "$(id -u)" = 0 ]; then setpriv --bounding-set=-dac_override "$@"; else "$@"; fi; }
guest true || needs "a way to obey permissions"
mkdir -p work/archive; cd work; echo kept > archive/result
cat > ../job.py <<'P'
import contextlib, os, sys, time, tessel
TRIED, IS_CONTROL = tessel.untracked(os.path.abspath("../tried")), "control" in sys.argv
@tessel.task(timeout=200)  # It gets a unit of its own.
def protect(folder):
    while not (IS_CONTROL or os.path.exists(TRIED)):
        time.sleep(0.01)
    os.chmod(folder, 0o555)
@tessel.task
def tidy(path):
    with contextlib.suppress(PermissionError):
        os.remove(path)
    os.makedirs(TRIED, exist_ok=True)
protect("archive")
if IS_CONTROL:
    tessel.barrier()
tidy("archive/result")
P
TESSEL_SLOTS=4 guest timeout 60 "$T" run ../job.py "$2"; status=$?; chmod u+w archive
[ -e archive/result ]; verdict $? "exit $status, the archive has '$(ls archive)'; line by line: result"
