# No undo reaches the file that takes the run's output, so a row that the script adds to it must not be added again.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
cat > job.py <<'P'
import tessel
with open("log", "a") as log:
    log.write("row\n")
print(sum(tessel.task(lambda: (n for n in range(4)))()))
P
run job.py >> log 2> ../err; status=$?
[ "$(grep -c row log)" = 1 ] && { [ $status = 0 ] || grep -q "add --undo" ../err; }; verdict $? "exit $status: $(cat log ../err)"
