# One task declares result.txt, and a later one rewrites it undeclared, while a slow task holds that back. Right:
# `tessel fetch` gives the new text, or an error.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER
cat > study.py <<P
import os, time, tessel
go, ran = tessel.untracked("$D/go"), tessel.untracked("$D/ran")
@tessel.task
def draft(out: tessel.WriteFile):
    with open(out, "w") as file:
        file.write("old")
@tessel.task
def slow(out: tessel.WriteFile):
    while not os.path.exists(go):
        time.sleep(0.1)
    open(out, "w").close()
@tessel.task
def analyse():
    with open("result.txt", "w") as file:
        file.write("new")
    open(ran, "w").close()
draft("result.txt")
tessel.sync("result.txt")
slow("slow.txt")
analyse()
tessel.barrier()
P
"$T" run study.py & started+=($!); await ran; sleep 3
got=$(timeout 20 "$T" fetch study.py result.txt -); status=$?
touch go; wait $! && [ "$(cat result.txt)" = new ] || broken "the job failed"
[ $status != 0 ] || [ "$got" = new ]; verdict $? "fetch: exit $status, '$got'; the task wrote 'new'"
