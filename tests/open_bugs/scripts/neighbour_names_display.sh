# A plotting module beside my script, which the script never imports, has `os.environ.get("DISPLAY")`. The job stops, and I resume it
# from a new `ssh -X` login. `control`: no such module. Right: done tasks are skipped, so the drawn value stays.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
[ "$2" = control ] || echo 'import os; headless = not os.environ.get("DISPLAY")' > plots.py
cat > study.py <<P
import os, tessel
@tessel.task
def draw(): return os.urandom(4).hex()
print(tessel.sync(draw()), flush=True)
if os.path.exists("$D/stop"):
    raise RuntimeError("stop here")
P
DISPLAY=localhost:10.0 stopped "$T" run study.py > first
DISPLAY=localhost:11.0 timeout 60 "$T" run study.py > second
cmp -s first second; verdict $? "first run: $(cat first); resumed: $(cat second)"
