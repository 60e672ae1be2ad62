# A script is paused with a row in its buffer, and the job is finished by a second run. The first then closes its file.
# Right: each row once.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, sys, time, tessel
with open("rows", "a") as rows:
    print(tessel.sync(tessel.task(lambda: 7)()), file=rows)
    if sys.stdin.read():
        os.mkdir(tessel.untracked("paused"))
        while not os.access(tessel.untracked("wake"), os.F_OK):
            time.sleep(0.05)
P
up --nodes 2 --slots 1; echo pause | "$T" run job.py & script=$!; started+=($script); await paused
timeout 60 "$T" run job.py < /dev/null || broken "the second run failed"
touch wake; wait $script
[ "$(cat rows)" = 7 ]; verdict $? "the rows are" $(cat rows) "(line by line: 7)"
