#: Hangs, crashes, stopped jobs and slowness
#: A resume replays `df`, so a script that stopped for lack of room stops again. Use `shutil.disk_usage`.
#: Shows: the resume said 'only
# The script asks `df` for the free room, and stops if there is too little. The user frees the disk.
# Each resume replays the old answer, and stops again. Control: the script asks shutil.disk_usage.
[ "$IN_NAMESPACE" ] || { unshare -m true || { echo "It needs root."; exit 3; }; IN_NAMESPACE=1 exec unshare -m bash "$0" "$@"; }
. "$(dirname "$0")/job.bash"
mkdir ../archive; mount -t tmpfs -o size=10m none "$D/archive" || broken "cannot mount"
trap 'umount -l "$D/archive"; clean_up >/dev/null 2>&1' EXIT
head -c 9000000 /dev/zero > ../archive/junk
cat > study.py <<'E'
import shutil, subprocess, sys, tessel
@tessel.task
def simulate():
    return 42
result = tessel.sync(simulate())
free = int(subprocess.check_output(["df", "-k", "--output=avail", "../archive"]).split()[1])
if free < 5000:
    sys.exit(f"only {free} kB free")
print(result)
E
[ $CONTROL ] && sed -i 's|^free = .*|free = shutil.disk_usage("../archive").free // 1024|' study.py
stops study.py
rm ../archive/junk
got=$(run study.py 2>../err)
[ "$got" = 42 ]
verdict $? "with $(df -k --output=avail ../archive | tail -1 | xargs) kB free, the resume said '$got$(grep '^only' ../err)'"
