#: Proven limits
#: `kill -9` in a finished job's last microseconds: the same command applies its updates again. That is only where
#: `ptrace` is forbidden, under a debugger, or in a container's first process.
#: Shows: FAULT: state.txt is 120
# A finished job is killed as its process exits, so its status is 137. The same command is run. Right: the balance is
# 101, or a refusal.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; strace -o /dev/null true || needs "strace"
counter study.py; echo 100 > state.txt
strace -o /dev/null -e trace=exit_group -e inject=exit_group:error=EINTR:signal=KILL "$T" run study.py
[ "$? $(cat state.txt)" = "137 110" ] || broken "the kill did not come at the end"
"$T" run study.py
[ "$(cat state.txt)" = 110 ]; verdict $? "state.txt is $(cat state.txt); line by line: 110"
