#: Wrong answers
#: A module of yours that only a task imports runs in the script at the call, even if the task never gets to that line. Its
#: output, and what it sets or registers in a library, then come too early. So do its changes to your other modules, if only
#: an exception or an uncalled helper keeps the task from that line. Import it at the top of the script.
#: Shows: FAULT: it printed .*loading
. "$(dirname "$0")/job.bash"
echo 'print("loading")' > plots.py
cat > job.py <<'P'
import tessel
@tessel.task
def member(plot):
    if plot:
        import plots
    return 1
print(member(False))
P
finishes job.py > ../out
[ "$(cat ../out)" = 1 ]; verdict $? "it printed $(xargs < ../out)"
