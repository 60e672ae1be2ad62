#: Lost data
#: A library that a task uses keeps rows in memory, and writes them in an `atexit` handler that takes no arguments. That never runs,
#: unless it is a method of a plain object that nothing else holds, or of a live thread or its holder in a call with no `gpus` or `nodes`.
#: Close its writer in the task.
#: Shows: FAULT: exit 0, and the folder has job.py\n
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work site-packages; cd work
cat > ../site-packages/metrics.py <<'P'
import atexit
writers = []
class Writer:
    def __init__(self, path):
        self.path, self.rows = path, []
        writers.append(self)
        atexit.register(self.close)
    def close(self):
        with open(self.path, "w") as file:
            file.writelines(self.rows)
P
cat > job.py <<P
import metrics, tessel
@tessel.task
def train():
    metrics.Writer("losses").rows.append("0.5")
train()
P
PYTHONPATH=$D/site-packages timeout 200 "$T" run job.py; status=$?
[ $status != 0 ] || [ -s losses ]; verdict $? "exit $status, and the folder has $(ls | xargs)"
