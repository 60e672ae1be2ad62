# Each task draws a seed, prints it, and returns a field that is never stored. After a stop, an edit asks for one of the fields.
# Right: the field has the seed that the same run prints, or the run stops. Second argument: `control` does not stop.
. "$(dirname "$0")/lib.bash"
cat > job.py <<'P'
import os, tessel
@tessel.task
def simulate(i):
    seed = os.urandom(4).hex()
    print("member", i, seed)
    return [seed] * 2000
@tessel.task
def is_sound(field):
    return len(field) == 2000
fields, checks = [], []
for i in range(1000):
    field = simulate(i)
    checks.append(is_sound(field))
    #EDIT fields.append(field)
assert all(tessel.sync(checks))
if os.path.exists("stop"):
    raise RuntimeError("stop here")
#EDIT print("field 900", tessel.sync(fields[900])[0])
P
up --nodes 2 --slots 1; [ "$2" = control ] || stopped "$T" run job.py > /dev/null; sed -i 's/#EDIT //' job.py
timeout 100 "$T" run job.py > out 2> err; status=$?; cat err
[ "$status $(grep ' 900 ' out | cut -d' ' -f3 | uniq -c | tr -s ' ' | cut -d' ' -f2)" = "0 2" ] || refused $status err
verdict $? "exit $status, printed:" $(grep ' 900 ' out)
