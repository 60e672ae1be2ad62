#: Hangs, crashes, stopped jobs and slowness
#: After the script gives astropy a unit as text, such as `"km/s"`, or uses a cosmology, tasks that use astropy run
#: in the script, one at a time, with a notice. Write `u.km / u.s`, or do that in the task.
#: Shows: FAULT: 2 of 2
# Right: the calls run on workers. The control spells the unit as objects.
. "$(dirname "$0")/lib.bash"
unset TESSEL_CLUSTER; mkdir work && cd work || broken setup
unit='"km/s"'; [ "$CONTROL" ] && unit='u.km / u.s'
cat > ../s.py <<P
import os, tessel, astropy.units as u
@tessel.task
def travel(speed, seconds):
    return (speed * seconds * u.s).to(u.m).value, os.readlink("/proc/self")
speed = (3 * u.pc / u.Myr).to($unit)
results = tessel.sync([travel(speed, seconds) for seconds in (1, 2)])
print(sum(process == os.readlink("/proc/self") for _, process in results))
P
at_home=$("$T" run ../s.py) || broken "the run failed"
verdict "$at_home" "$at_home of 2 calls ran in the script"
