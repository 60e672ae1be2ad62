#: Wrong answers
#: In a notebook, or under plain `python` if your code runs before `import tessel`, a set of strings or objects has another
#: order in a task. Sort it, or use `tessel run`.
#: Shows: FAULT: the orders agree: False
# Right: the task sees the script's order. The control fixes the hash seed.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir work && cd work || broken setup
seed=random; [ "$CONTROL" ] && seed=7
cat > ../s.py <<P
import tessel
names = {f"station{n}" for n in range(300)}
print(tessel.sync(tessel.task(lambda names: list(names))(names)) == list(names))
P
agree=$(PYTHONHASHSEED=$seed "$T" run ../s.py) || broken "the run failed"
[ "$agree" = True ]; verdict $? "the orders agree: $agree"
