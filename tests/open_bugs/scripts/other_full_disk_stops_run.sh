#: Hangs, crashes, stopped jobs and slowness
#: A write to any full disk ends the run for the undo log's sake, though the script catches the error and the old
#: contents lie on another disk with room. Each resume ends there too. Give that folder to `tessel.untracked`.
#: Shows: FAULT: exit 1 with 9\d% of the log's disk free
[ "$IN_NAMESPACE" ] || { unshare -m true 2> /dev/null || exit 3; IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"; }
source "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir disk fast && mount -t tmpfs -o size=100m large disk && mount -t tmpfs -o size=1m small fast || needs "a mount"
trap 'cd "$D"; umount -l disk fast; clean_up > /dev/null 2>&1' EXIT
mkdir disk/work; cd disk/work
[ "$CONTROL" ] || head -c 2000000 /dev/urandom > field
cat > study.py <<P
import tessel
from pathlib import Path
Path("field").write_bytes(b"1" * 2_000_000)
cache = Path("$D/fast/cache")
try:
    cache.write_bytes(b"1" * 2_000_000)
except OSError:
    cache.unlink()
P
"$T" run study.py; status=$?
verdict $status "exit $status with $((100 - $(df --output=pcent . | tr -dc 0-9)))% of the log's disk free"
