# Someone replaces a file between two of the job's updates. The resume must not drop that unasked.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
echo title > table; mkfifo ../ctl/{begun,go}
cat > job.py <<'P'
import os, tessel
@tessel.task
def add(table: tessel.ReadWriteFile):
    with open(table, "a") as file:
        file.write("own\n")
add("table"), tessel.barrier()
if is_first := os.path.exists(tessel.untracked("../ctl") + "/go"):
    open("../ctl/begun", "w").close(), open("../ctl/go").close()
add("table"), tessel.barrier()
raise SystemExit(is_first)
P
{ cat ../ctl/begun; sed -i '$a theirs' table; : > ../ctl/go; } &
stops job.py; rm ../ctl/go
run job.py 2>&1 | grep "so has someone else" && grep -q theirs table; verdict $? "$(xargs < table)"
