# As an account that is not root: a task write-protects the folder that it made, undeclared.
# control: mode 0o755.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
cat > s.py <<'P'
import os, shutil, sys, time
from pathlib import Path
from tessel import WriteFile, barrier, task
MODE = 0o755 if "control" in sys.argv else 0o555

@task
def run():
    os.mkdir("m0")
    Path("m0/history.txt").write_text("output\n")
    os.chmod("m0", MODE)

run()
P
mkdir want got; AS=
[ "$(id -u)" = 0 ] && { chown -R 65534:65534 "$D"; AS="setpriv --reuid=65534 --regid=65534 --clear-groups"; }
export HOME=$D
$AS "$T" --help > /dev/null || broken "that account cannot run $T"
(cd want; PYTHONPATH=$HERE/../../oracle $AS "$PYTHON" ../s.py $2 2> /dev/null; echo "status $?"; find . -printf '%p %m\n' | sort; grep -r . | sort) > want.txt
(cd got; $AS "$T" run ../s.py $2; echo "status $?"; find . -printf '%p %m\n' | sort; grep -r . | sort) > got.txt
chmod -R u+w want got; diff want.txt got.txt; verdict $? "$(head -1 got.txt), and line by line $(head -1 want.txt); $(diff want.txt got.txt | grep -c '^[<>]') lines differ"
