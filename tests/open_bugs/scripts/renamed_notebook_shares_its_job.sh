#: Wrong answers
#: A notebook is renamed while its kernel runs, so its job keeps the name `Untitled.ipynb`. The next new notebook cannot
#: import Tessel. If that kernel was killed, the new notebook takes its rows out of a shared table, and the renamed one
#: does not resume, but adds its rows twice. Shut the kernel down after a rename.
#: Shows: FAULT: the table has header ice *\n
# A Jupyter server sets JPY_SESSION_NAME as it starts a kernel. control: the first notebook is renamed before that.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir work; cd work; echo header > table.csv
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython
kernel() {
  echo '{"cells": []}' > "$1"
  JPY_SESSION_NAME=$PWD/$1 timeout 60 "$PYTHON" -m IPython --simple-prompt --no-banner <<P
import os, tessel
@tessel.task
def simulate(name): return name.lower()

with open("table.csv", "a") as table: print(simulate("$2"), file=table)

$3
P
}
if [ "$2" = control ]; then first=ocean.ipynb; else first=Untitled.ipynb; fi
kernel $first ocean 'os.kill(os.getpid(), 9)'
grep -q ocean table.csv || broken "the first kernel added no row"
[ "$2" = control ] || mv Untitled.ipynb ocean.ipynb
kernel Untitled.ipynb ice
rows=$(xargs < table.csv); [ "$rows" = "header ocean ice" ]; verdict $? "the table has $rows"
