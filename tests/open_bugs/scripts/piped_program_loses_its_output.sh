#: Lost data
#: A task feeds a program such as `gzip` or `sort` through a pipe, and leaves that open until Python's exit. The program's undeclared output
#: stays empty. Close the pipe and wait in the task.
#: Shows: FAULT: the file has ''
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import subprocess, tessel
@tessel.task
def member():
    subprocess.Popen("exec sort > rows", shell=True, stdin=subprocess.PIPE, bufsize=0).stdin.write(b"row")
member()
P
finishes job.py
[ "$(cat rows)" = row ]; verdict $? "the file has '$(cat rows)'"
