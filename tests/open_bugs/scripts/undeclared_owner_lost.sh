# A task gives its undeclared output to another account. Right: that account owns it. Needs root.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
touch probe; chown 65534 probe || broken "it needs root"
cat > job.py <<'P'
import os, tessel
@tessel.task
def save(out):
    open(out, "w").close()
    os.chown(out, 65534, 65534)
save("out")
P
"$T" run job.py || broken "the job failed"
[ "$(stat -c %u:%g out)" = 65534:65534 ]; verdict $? "it belongs to $(stat -c %u:%g out)"
