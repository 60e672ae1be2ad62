# Caught failures still stand after a kill and then a first failure.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER
mkdir w flags; cd w
cat > s.py <<P
import os, tessel
flags = tessel.untracked("$D/flags")
@tessel.task
def work(name):
    if os.path.exists(f"{flags}/{name}"):
        raise RuntimeError(name + " is down")
    return name
try:
    source = tessel.sync(work("archive"))
except RuntimeError:
    source = "climatology"
print(source, flush=True)
last = work("licence")
if os.path.exists(flags + "/kill"):
    tessel.sync(work("quick"))
    os.kill(os.getpid(), 9)
work("quick")
tessel.sync(last)
P
touch ../flags/{archive,licence}
[ "$CONTROL" ] || { touch ../flags/kill; timeout 60 "$T" run s.py; rm ../flags/kill; } > /dev/null 2>&1
one=$(timeout 60 "$T" run s.py 2> ../err); grep further ../err; rm ../flags/*; two=$(timeout 60 "$T" run s.py)
[ "$one" = "$two" ]; verdict $? "first $one, then $two"
