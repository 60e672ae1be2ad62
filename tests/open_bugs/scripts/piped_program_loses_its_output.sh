#: Lost data
#: A task feeds a program such as `ffmpeg` through a pipe, has another pipe from it, and leaves them open until Python's exit. The program
#: passes for a server, and its undeclared output stays unfinished. Close the pipe and wait in the task.
#: Shows: FAULT: the file has ''
. "$(dirname "$0")/job.bash"
cat > job.py <<P
import subprocess, tessel
@tessel.task
def member():
    subprocess.Popen("exec sort > rows", shell=True, stdin=-1, stderr=-1, bufsize=0).stdin.write(b"row")
member()
P
finishes job.py
[ "$(cat rows)" = row ]; verdict $? "the file has '$(cat rows)'"
