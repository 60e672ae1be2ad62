# TESSEL_HOME, with its embedded job, comes back from a backup that was made at the job's first stop. The work folder has
# gone further. control: it does not come back. Right: 110, or a refusal.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; export TESSEL_SLOTS=1
echo 100 > state.txt; counter s.py; sed -i 's/i == 4/i == int(os.environ.get("TESSEL_LAST", 4))/' s.py
TESSEL_LAST=1 stopped "$T" run s.py; tar cf backup.tar home
stopped "$T" run s.py
[ "$2" = control ] || { rm -rf home; tar xf backup.tar; }
resumed state.txt "$T" run s.py
