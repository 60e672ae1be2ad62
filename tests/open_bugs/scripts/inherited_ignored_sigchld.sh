#: Wrong answers
#: If the script was started with SIGCHLD ignored, tasks see their programs' true exit status, where plain Python sees 0. Start
#: it with `env --default-signal=CHLD`.
#: Shows: FAULT: the status is 1
. "$(dirname "$0")/job.bash"
echo 'import subprocess, tessel; print(tessel.task(lambda: subprocess.run("false").returncode)())' > job.py
got=$(timeout 150 env --ignore-signal=CHLD "$T" run job.py) || broken "the run failed"
[ "$got" = 0 ]; verdict $? "the status is $got"
