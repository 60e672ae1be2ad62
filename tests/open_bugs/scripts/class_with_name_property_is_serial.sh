#: Hangs, crashes, stopped jobs and slowness
#: A task uses a class of yours that defines `__name__` as a property. The run starts again, and that line's calls run in the script.
#: Set the attribute on each object.
#: Shows: FAULT: .*can only assign string to Step.__name__
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import os, tessel
SCRIPT = os.getpid()
class Step:
    __name__ = property(lambda self: "step")
print(*tessel.task(lambda: (Step().__name__, os.getpid() == SCRIPT))())
P
run job.py > ../out 2> ../err
[ "$(cat ../out)" = "step False" ]; verdict $? "$(cat ../out) $(grep -m1 TypeError ../err)"
