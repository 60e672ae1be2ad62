# The script skips members whose file exists, by mode "x", and stops while one is open. control: it asks `exists`.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
cat > s.py <<'P'
import os, tessel
@tessel.task
def run(member):
    return member + 0.5
for member in range(3):
    # look
    try:
        file = open(f"result_{member}", "x")
    except FileExistsError:
        continue
    with file:
        value = tessel.sync(run(member))
        assert member != 1 or os.path.exists(tessel.untracked("go")), "stop here"
        file.write(f"{value}\n")
P
[ "$2" = control ] && sed -i 's/# look/if os.path.exists(f"result_{member}"): continue/' s.py
"$T" run s.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"
touch go; "$T" run s.py > second 2> err; status=$?; got=$(cat result_* | xargs)
[ "$status $got" = "0 0.5 1.5 2.5" ]; verdict $? "exit $status, $got; line by line: 0.5 1.5 2.5"
