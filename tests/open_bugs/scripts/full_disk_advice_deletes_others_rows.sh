#: Lost data
#: A resume that stops for a full disk says that you may delete the stopped runs' outputs. That folder also has the only
#: copy of rows that others added to the job's table, and of your changes under `--undo`. Free room elsewhere.
#: Shows: FAULT: exit 0, the other job's row is nowhere
[ "$IN_NAMESPACE" ] || { unshare -m true 2> /dev/null || exit 3; IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"; }
source "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir disk && mount -t tmpfs -o size=8m small disk && mkdir disk/work && cd disk/work || needs "a mount"
trap 'cd "$D"; umount -l disk; clean_up > /dev/null 2>&1' EXIT
cat > "$D/study.py" <<P
import os, tessel
from pathlib import Path
with open("table", "a") as table:
    table.write("study's row\n")
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
Path("field").write_bytes(b"1" * 2_000_000)
P
printf 'import tessel\nwith open("table", "a") as table:\n    table.write("precious row\\n")\n' > "$D/other.py"
head -c 2000000 /dev/urandom > field
stopped "$T" run "$D/study.py"
"$T" run "$D/other.py" || broken "the other job failed"
head -c 5000000 /dev/zero > ../filler
"$T" run "$D/study.py" 2> "$D/err" && broken "the disk did not fill"
cat "$D/err"; rm ../filler
folder=$(sed -n 's/.* wait in \(.*\)\. You may delete those.*/\1/p' "$D/err")
[ "$CONTROL" ] || [[ $folder != "$D"/disk/* ]] || rm -r "$folder"
"$T" run "$D/study.py"; status=$?
grep -rq "precious row" "$D/disk" "$D/home" && verdict $status "exit $status, the row is kept"
verdict 1 "exit $status, the other job's row is nowhere"
