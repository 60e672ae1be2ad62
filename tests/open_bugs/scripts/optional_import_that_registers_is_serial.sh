#: Hangs, crashes, stopped jobs and slowness
#: A task imports a module of yours only under a condition, and that import registers something in another, or fills
#: a cache there, as a sparse matrix's `max()` does. The run starts again, with all calls in the script. Import it at the top of
#: the script.
#: Shows: FAULT: the run started again
. "$(dirname "$0")/job.bash"
echo 'LAWS = {}' > physics.py
echo 'import physics; physics.LAWS["linear"] = abs' > linear.py
cat > job.py <<'P'
import physics, tessel
@tessel.task
def member(law):
    if law == "linear":
        import linear
    return physics.LAWS[law](-1)
print(member("linear"))
P
finishes job.py > ../out 2> ../err
verdict "$(grep -c 'starts again' ../err)" "the run started again"
