#: Wrong answers
#: From Python 3.12, `np.frombuffer` of an object whose class defines `__buffer__` misses a task's write to that object.
#: Sync the object first.
#: Shows: FAULT: \[0\. 0\.\]; line by line \[1\. 1\.\]
# control: the view is of the array itself.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
"$PYTHON" -c 'import sys; sys.exit(sys.version_info < (3, 12))' || needs "Python 3.12"
cat > study.py <<'P'
import sys, numpy as np, tessel
class Grid:
    def __init__(self):
        self.cells = np.zeros(2)
    def __buffer__(self, flags):
        return memoryview(self.cells)
@tessel.task
def step(grid: tessel.ReadWrite[Grid]):
    grid.cells += 1
grid = Grid()
view = np.frombuffer(memoryview(grid.cells) if "control" in sys.argv else grid)
step(grid)
print(view)
P
expected=$(timeout 60 "$T" run --sequential study.py $2) || broken "it fails line by line"
got=$(timeout 60 "$T" run study.py $2)
[ "$got" = "$expected" ]; verdict $? "${got:-nothing}; line by line $expected"
