#: Correct scripts that are refused
#: A mode that is an argument of a generic `type` alias, such as `Maybe[ReadWrite[list]]` or `Pair[ReadFile, WriteFile]`.
#: The alias is taken for a list. Write it out.
#: Shows: the task changed its argument `log`, which it may only read
# control: the alias is written out.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
"$PYTHON" -c 'import sys; sys.exit(sys.version_info < (3, 12))' || needs "Python 3.12"
cat > study.py <<'P'
import sys, tessel
type Maybe[T] = T | None
Log = tessel.ReadWrite[list] | None if "control" in sys.argv else Maybe[tessel.ReadWrite[list]]
@tessel.task
def step(log: Log):
    log.append(1)
step(log := [])
print(log)
P
expected=$(timeout 60 "$T" run --sequential study.py $2) || broken "it fails line by line"
got=$(timeout 60 "$T" run study.py $2)
[ "$got" = "$expected" ]; verdict $? "${got:-nothing}; line by line $expected"
