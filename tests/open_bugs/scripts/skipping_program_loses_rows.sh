# The script starts a shell script that skips members which it has already fetched, and appends a row for each new one
# (`>> manifest.txt`). The job stops half way and is resumed. `control`: it does not stop. Right: all six rows.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir exp; cd exp; echo member > manifest.txt
printf '#!/bin/sh\n[ -e "raw$1.dat" ] && exit\necho "$1" > "raw$1.dat"; echo "row$1"\n' > fetch.sh; chmod +x fetch.sh
cat > study.py <<P
import os, tessel
@tessel.task
def analyse(raw: tessel.ReadFile):
    return int(open(raw).read())
for member in range(6):
    os.system(f"./fetch.sh {member} >> manifest.txt")
    tessel.sync(analyse(f"raw{member}.dat"))
    if member == 2 and os.path.exists("$D/stop"):
        raise RuntimeError("stop here")
P
[ "$2" = control ] || stopped "$T" run study.py
timeout 60 "$T" run study.py; status=$?; got=$(echo $(cat manifest.txt))
[ "$status $got" = "0 member row0 row1 row2 row3 row4 row5" ]
verdict $? "exit $status, manifest.txt has: $got"
