# A stopped job's script becomes an analysis, which reads its files and fails, and then whole again. Right: no update repeats.
# The analysis is given --keep only if it asks for that. control: there is no analysis.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; up --nodes 2 --slots 1
mkdir work; cd work; printf 100 > state.txt
counter job.py; stopped "$T" run job.py
if [ "$2" != control ]; then
  printf 'import tessel\nprint(open("state.txt").read())\nraise NameError\n' > job.py
  "$T" run job.py > "$D/out" 2> "$D/err"
  grep -q -- --keep "$D/err" && "$T" run --keep job.py > "$D/out" 2> "$D/err"
  [ "$(cat "$D/out")" = 105 ] || broken "$(cat "$D/err")"
fi
counter job.py; resumed state.txt "$T" run job.py
