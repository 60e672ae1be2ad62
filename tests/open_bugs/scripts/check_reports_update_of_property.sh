#: Correct scripts that are refused
#: `--check` reports a task's `+=` on a global's `cached_property`, which runs rightly. Pass the object as `ReadWrite`.
#: Shows: FAULT: .*changed the global .grid.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
cat > job.py <<'P'
import functools, numpy, tessel
class Grid:
    work = functools.cached_property(lambda self: numpy.zeros(2))
grid = Grid()
@tessel.task
def step():
    grid.work += 1
step(), step()
P
timeout 100 "$T" run --check job.py 2> ../err; verdict $? "$(head -n 1 ../err)"
