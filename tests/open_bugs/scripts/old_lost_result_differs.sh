#: Hangs, crashes, stopped jobs and slowness
#: Both copies of a result of 0.3.2 are lost, and it shares a string with its input, or its task only changed a file's mode. It comes out
#: differently when it is made again, so the job stops. Use `--fresh`.
#: Shows: gave a different result
# `control`: the first run is of the new release too.
. "$(dirname "$0")/lib.bash"; mkdir work; cd work
old=$TESSEL_032; [ -x "$old" ] || broken "no 0.3.2"; [ "$CONTROL" ] && old=$T
cat > job.py <<P
import os, tessel
@tessel.task
def name():
    return "member" * 20
@tessel.task
def label(text):
    return [text, {"name": text}]
one, two = label(name()), label("given" * 20)
tessel.barrier()
assert not os.path.exists("$D/stop"), "stop here"
print(tessel.sync([one, two]))
P
"$old" up --nodes 2 --slots 1; stopped "$old" run job.py; "$old" down
rm -r ../cluster/data/node*; up
timeout 100 "$T" run --old-results take job.py; verdict $? "the resume"
