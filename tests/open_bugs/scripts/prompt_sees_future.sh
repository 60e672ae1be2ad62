#: Wrong answers
#: In a test module, or for calls in a loop at a plain prompt, `result is None` and `type(result)` see the
#: future. Sync first.
#: Shows: FAULT: it printed False
# At a plain prompt, the result of a call in a loop is compared with None. Right: True.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
printf 'import tessel\n@tessel.task\ndef fit():\n    return None\n' > model.py
got=$(printf 'import model\nresults = [model.fit() for _ in range(2)]\nprint(results[0] is None)\n' | "$PYTHON" -i 2> err)
[ "$got" ] || broken "$(cat err)"
[ "$got" = True ]; verdict $? "it printed $got; line by line: True"
