# A task writes a colleague's read-only file, and the script catches the PermissionError. Right: it goes on. Needs root.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
guest() { setpriv --reuid 65534 --regid 65534 --clear-groups env HOME="$D" "$@"; }
guest "$T" --version > /dev/null && chown -R 65534 "$D" || broken "it needs root, and a Python that others may run"
echo theirs > table.txt; chmod 644 table.txt
cat > job.py <<'P'
import tessel
@tessel.task
def save(out: tessel.WriteFile):
    open(out, "w").close()
try:
    save("table.txt")
except PermissionError:
    print("skipped")
P
got=$(guest timeout 60 "$T" run job.py); status=$?
[ "$status $got" = "0 skipped" ]; verdict $? "exit $status, '$got'; line by line: skipped"
