# A C program opens its output with "a", tries to read it (which fails harmlessly), and adds a row. No disk is full. Needs cc.
# Right: the row is written. The fault: the task is run again and again, and after 60 s the job stops: "the nodes' disks are full".
# Second argument: `control` opens it with "a+".
. "$(dirname "$0")/lib.bash"
cat > model.c <<'P'
#include <stdio.h>
int main(int count, char **words) {
    FILE *table = fopen(words[1], words[2]);
    if (fgetc(table) == EOF) fputs("header\n", table);
    fputs("row\n", table);
    return fclose(table);
}
P
cc model.c -o model || broken "cannot compile"
cat > job.py <<'P'
import subprocess, sys, tessel
@tessel.task
def run(out: tessel.WriteFile, mode):
    with open(tessel.untracked("starts"), "a") as starts: starts.write("x\n")
    subprocess.run(["./model", out, mode], check=True)
run("table", sys.argv[1])
print(*open("table").read().split())
P
up --nodes 2 --slots 1
timeout 25 "$T" run job.py $([ "$2" = control ] && echo a+ || echo a) > out 2> err; status=$?; tail -n 1 err
[ $status = 0 ] && [ "$(cat out)" = "header row" ]
verdict $? "exit $status, printed '$(cat out)', the task started $(wc -l < starts) times"
