#: Wrong answers
#: On a named cluster, tasks keep the nodes' group if the nodes' account is not in the script's, or `sg` does not work there.
#: Start the nodes under that group.
#: Shows: FAULT: the script's group and the task's: 61601 0
. "$(dirname "$0")/lib.bash"; [ "$(id -u) $(id -g)" = "0 0" ] || needs root
up --nodes 2 --slots 1; mkdir work; cd work
printf 'import os, tessel\nprint(os.getgid(), tessel.task(os.getgid)())\n' > job.py
groups=$(setpriv --regid 61601 --keep-groups "$T" run job.py) || broken "the job failed"
[ "$groups" = "61601 61601" ]; verdict $? "the script's group and the task's: $groups"
