#: Hangs, crashes, stopped jobs and slowness
#: Nested tuples that share their parts take exponential time and memory to send. Use lists.
#: Shows: FAULT: exit (1|124|13[479]) after
# It runs out of time or of memory, and the second can end in an exception, an abort or a fault.
# A binary tree of depth 26, whose equal branches are one tuple, is given to a task. It has 27 objects.
# Right: the call ends within 40 s. Control: lists for tuples.
. "$(dirname "$0")/job.bash"
cat > study.py <<'P'
import sys, tessel
@tessel.task
def depth(tree):
    levels = 0
    while tree:
        tree, levels = tree[0], levels + 1
    return levels
tree = ()
for _ in range(26):
    tree = [tree, tree] if sys.argv[1:] else (tree, tree)
print(tessel.sync(depth(tree)))
P
(ulimit -d 3000000; timeout -k 5 40 "$T" run study.py $CONTROL > ../out); status=$?
[ "$status $(cat ../out)" = "0 26" ]
verdict $? "exit $status after $SECONDS s; line by line it ends at once"
