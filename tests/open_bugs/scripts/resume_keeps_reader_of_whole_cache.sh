#: Wrong answers
#: After an edit that makes the script fill an installed library's keyed cache in another way, a resume or `--reuse` may
#: [keep a result](libraries.md#what-the-script-has-left-in-a-librarys-caches) that depends on that, such as a sum of its entries that a method or an inner function takes.
#: The run names the module. Use `--fresh`.
#: Shows: FAULT: 1.5 for 4.5
# See journal/limits/unsent_state.md.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir site-packages; cat > site-packages/cells.py <<'P'
_areas = {}
def area(cell):
    if cell not in _areas:
        _areas[cell] = cell * 1.5
    return _areas[cell]
def _sum():
    return sum(_areas.values())
def total():
    return _sum()
P
cat > job.py <<'P'
import os, sys; sys.path.append(os.path.abspath("site-packages"))
import cells, tessel
areas = [cells.area(cell) for cell in range(2)]
print(tessel.sync(tessel.task(lambda: cells.total())()))
assert len(areas) == 3, "stop here"
P
"$T" run job.py > first 2> err; grep -q "stop here" err || broken "$(cat err)"
sed -i 's/range(2)/range(3)/' job.py; "$T" run job.py > second 2> err || broken "$(cat err)"
[ "$(cat second)" = 4.5 ]; verdict $? "$(cat second) for 4.5"
