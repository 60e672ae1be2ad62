#: Correct scripts that are refused
#: A cached function that tasks call adds a row to a file. Each worker has added one by then.
#: Shows: FAULT: exit 1, \d+ rows
# No fault. A @functools.cache function, which tasks call, adds a row to a file. Line by line it runs once.
# Right: one row. The fault: one for each worker, exit 0. (What such a function prints is shown only once.)
# Second argument: `control` has the script fill the cache first.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import functools, sys, time, tessel
@functools.cache
def grid():
    with open("provenance.txt", "a") as file:
        file.write("grid T63\n")
    return 63
@tessel.task
def run(member):
    time.sleep(0.3)
    return grid() + member
if sys.argv[1:] == ["control"]:
    grid()
tessel.sync([run(m) for m in range(8)])
P
up --nodes 2 --slots 2
timeout 50 "$T" run job.py $2 > out 2> err; status=$?; cat err
[ "$(wc -l < provenance.txt)" = 1 ] || refused $status err
verdict $? "exit $status, $(wc -l < provenance.txt) rows (line by line: 1)"
