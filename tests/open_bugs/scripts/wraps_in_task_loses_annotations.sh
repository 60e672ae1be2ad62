#: Wrong answers
#: From Python 3.14, `functools.wraps` in a task gives the wrapper none of your function's annotations. Wrap it in the
#: script.
#: Shows: FAULT: 0\.50\.50\.5; line by line 1\.5
# control: the function is not wrapped.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
"$PYTHON" -c 'import sys; sys.exit(sys.version_info < (3, 14))' || needs "Python 3.14"
cat > study.py <<'P'
import functools, sys, typing, tessel
def model(dt: float, steps: int):
    return dt * steps
def logged(function):
    return functools.wraps(function)(lambda **settings: function(**settings))
@tessel.task
def run(settings, is_logged):
    function = logged(model) if is_logged else model
    kinds = typing.get_type_hints(function)
    return function(**{key: kinds[key](x) if key in kinds else x for key, x in settings.items()})
print(run({"dt": "0.5", "steps": 3}, "control" not in sys.argv))
P
expected=$(timeout 60 "$T" run --sequential study.py $2) || broken "it fails line by line"
got=$(timeout 60 "$T" run study.py $2)
[ "$got" = "$expected" ]; verdict $? "${got:-nothing}; line by line $expected"
