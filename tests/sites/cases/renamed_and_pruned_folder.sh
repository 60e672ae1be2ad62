# A task renames an undeclared folder, and removes a folder inside it. It runs once.
# With `control`, the removal comes before the rename.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
mkdir -p running/scratch && echo 1 > running/result && echo 2 > running/scratch/part
cat > job.py <<P
import os, shutil, sys, tessel
@tessel.task
def finish():
    print("attempt", file=sys.stderr)
    if "$CONTROL":
        shutil.rmtree("running/scratch")
    shutil.move("running", "done")
    if not "$CONTROL":
        shutil.rmtree("done/scratch")
finish()
P
finishes job.py 2> ../err
more=$(($(grep -cx attempt ../err) - 1)); verdict $more "$more attempts too many"
