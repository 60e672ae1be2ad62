# A job makes a folder, and stops. It goes on in a new folder with another TESSEL_HOME, and stops. The only head then loses its records.
# Control: no move. Right: the job starts again from the files that it began with.
. "$(dirname "$0")/lib.bash"
mkdir one; cd one; cat > job.py <<P
import os, tessel
@tessel.task
def fill(folder: tessel.ReadWriteDir):
    with open(f"{folder}/rows", "a") as rows:
        print(7, file=rows)
os.makedirs("growing")
fill("growing")
print(open("growing/rows").read(), end="")
if os.path.exists(tessel.untracked("$D/stop")):
    raise RuntimeError("stop here")
P
up --nodes 2 --slots 1; stopped "$T" run --job study job.py
if [ "$2" != control ]; then
  mkdir "$D/two"; cp job.py "$D/two"; cd "$D/two"; export TESSEL_HOME=$D/home2
  stopped "$T" run --job study --moved-from "$D/one" job.py
fi
"$T" down; rm -rf "$D/cluster/data/head0"; up
got=$(timeout 60 "$T" run --job study job.py); status=$?
[ "$status $got" = "0 7" ]; verdict $? "exit $status, '$got'; line by line: 7"
