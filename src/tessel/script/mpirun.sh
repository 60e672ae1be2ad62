# What `tessel.mpirun` starts: sh mpirun.sh [VARIABLE:OLD:NEW]... ARGUMENTS OF MPIRUN
# Each variable that is still OLD becomes NEW. One that the task has set for itself stands,
# unless OLD is @.
while [ "${1#-}" = "$1" ]; do
    _name=${1%%:*} _values=${1#*:}
    eval "_now=\${$_name-}"
    case ${_values%%:*} in "$_now" | @) export "$_name=${_values#*:}" ;; esac
    shift
done
exec mpirun "$@"
