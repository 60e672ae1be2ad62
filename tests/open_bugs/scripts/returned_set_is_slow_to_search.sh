#: Hangs, crashes, stopped jobs and slowness
#: A set of thousands of objects that a task returns is as slow to search as a list, since it keeps its order. Search a `set()`
#: of it, or return a dict.
#: Shows: FAULT: its table is over 90% full
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import tessel
from tessel.values._sets import slots_of
class Agent:
    pass
@tessel.task
def populate():
    return {Agent() for _ in range(2000)}
slots = slots_of(tessel.sync(populate()))  # A search ends only at a free one.
print(int(10 * sum(each is None for each in slots) < len(slots)))
P
finishes job.py > ../out
verdict "$(cat ../out)" "its table is over 90% full"
