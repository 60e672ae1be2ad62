# A resume runs done tasks again if they fill an np.empty array under a try. `control`: no try.
. "$(dirname "$0")/lib.bash"
cat > s.py <<'P'
import os, sys, time
import numpy as np
from tessel import Write, sync, task

@task
def simulate(out: Write, member):
    out[:] = np.random.default_rng().random(out.shape)

def one(out, member):
    try:
        simulate(out, member)
    except ValueError:
        out[:] = np.nan

for member in range(6):
    out = np.empty(500)
    (simulate if sys.argv[1] == "control" else one)(out, member)
    print(member, sync(out).sum(), flush=True)
if os.environ.get("CRASH_" + "now".upper()) or os.path.exists("../" + os.path.basename(os.getcwd()) + ".first"):
    os.kill(os.getpid(), 9)
P
sed -i 's/os.environ.get("CRASH_" + "now".upper()) or //' s.py
up --nodes 2
touch "$D.first"; "$T" run s.py "${2:-try}" > first 2> first.err; rm "$D.first"
[ "$(wc -l < first)" = 6 ] || broken "first run: $(cat first.err)"
"$T" run s.py "${2:-try}" > second 2> second.err || broken "resume: $(cat second.err)"
changed=$(diff first second | grep -c '^>')
verdict "$changed" "$changed of 6 synced values differ after the resume"
