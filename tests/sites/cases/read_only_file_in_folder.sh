# A task writes a colleague's read-only file in its ReadWriteDir, and the script catches the PermissionError.
# Right: it goes on. Needs root, which gives up its right to write any file. control: line by line.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
guest() { setpriv --bounding-set=-dac_override "$@"; }
mkdir tables; echo theirs > tables/co2.txt; chmod 644 tables/co2.txt
guest true && chown 65534 tables/co2.txt || needs "root"
[ "$2" != control ] || option=--sequential
cat > job.py <<'P'
import tessel
@tessel.task
def save(folder: tessel.ReadWriteDir):
    open(f"{folder}/co2.txt", "w").close()
try:
    save("tables")
except PermissionError:
    print("skipped")
P
got=$(guest timeout 60 "$T" run $option job.py); status=$?
[ "$status $got" = "0 skipped" ]; verdict $? "exit $status, '$got'; line by line: skipped"
