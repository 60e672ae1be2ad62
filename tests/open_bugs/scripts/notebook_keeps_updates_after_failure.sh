#: Wrong answers
#: In a notebook, later calls' updates stand after one has failed. Put a `try` around the call.
#: Varies: only a sleep orders it.
#: Shows: FAULT: RESULT
# In IPython, member 2 of six fails. The next cell prints the total, and the files that members have written.
# Right: those of members 0 and 1, as line by line. Control: the loop is in a `try`.
. "$(dirname "$0")/job.bash"
"$PYTHON" -c 'import IPython' || broken "no IPython"
loop='for n in range(6): member(total, n, f"out{n}")'; [ "$CONTROL" ] && loop="try:\n  $loop\nexcept ValueError: pass"
cat > ../cells <<P
import glob, time, numpy as np, tessel
@tessel.task
def member(total: tessel.ReadWrite[list], n, out: tessel.WriteFile):
    if n == 2: time.sleep(2); raise ValueError("blew up")
    total.append(n); open(out, "w").close()

totals = [[] for n in range(6)]
$(echo -e "${loop/(total/(totals[n]}")

print("RESULT", sum(tessel.sync(totals), []), sorted(glob.glob("out*")))
P
IPYTHONDIR=$D/ipython timeout 100 "$PYTHON" -m IPython --simple-prompt --no-banner --no-confirm-exit < ../cells > ../out 2>&1
grep -a 'tessel: ' ../out; got=$(grep -ao 'RESULT \[.*' ../out) || broken "$(tail ../out)"
[ "$got" = "RESULT [0, 1] ['out0', 'out1']" ]
verdict $? "$got; line by line, members 0 and 1"
