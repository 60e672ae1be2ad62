#: Wrong answers
#: In a folder that a variable names as a cache, such as `XDG_CACHE_HOME` or `NUMBA_CACHE_DIR`, a resume undoes only the
#: script's own appends and tasks' undeclared ones. Keep results elsewhere.
#: Shows: FAULT: exit 0, state is 115
. "$(dirname "$0")/job.bash"; export XDG_CACHE_HOME=$D/ctl
counter job.py; printf 100 > ../ctl/state
stopped "$T" run job.py ../ctl/state
resumed ../ctl/state "$T" run job.py ../ctl/state
