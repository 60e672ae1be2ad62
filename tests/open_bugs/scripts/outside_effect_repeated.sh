#: Proven limits
#: What a task does to a server or an untracked path happens again if its worker dies. The run names the line, unless
#: the script was killed too. Make the effect one that can be repeated.
#: Shows: FAULT: 2 rows
# A task adds a row somewhere out of Tessel's sight, as on a database server. Its worker is then killed. Right: one
# row.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, time, tessel
@tessel.task
def insert(server):
    first = not os.path.exists(f"{server}/rows")
    with open(f"{server}/rows", "a") as rows:
        print(os.getpid(), file=rows)
    open(f"{server}/inserted", "w").close()
    time.sleep(60 * first)
insert(tessel.untracked(os.path.abspath("server")))
P
mkdir server; up --nodes 2 --slots 1
"$T" run job.py & script=$!; started+=($script); await server/inserted
kill -9 "$(cat server/rows)"; wait $script
[ "$(wc -l < server/rows)" = 1 ]; verdict $? "$(wc -l < server/rows) rows; line by line: 1"
