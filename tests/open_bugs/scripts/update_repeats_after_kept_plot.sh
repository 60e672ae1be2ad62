#: Wrong answers
#: A run with `--keep` that writes any file, such as a plot, makes the stopped run's changes final, even if it fails.
#: The whole script then repeats their updates, with a notice. Analyse a stopped run from a script with another name.
#: Shows: FAULT: exit 0, state.txt is 115
# The analysis is given --keep only if it asks for that. control: there is no analysis.
. "$(dirname "$0")/lib.bash"; up --nodes 2 --slots 1
mkdir work; cd work; printf 100 > state.txt
counter job.py; stopped "$T" run job.py
if [ "$2" != control ]; then
  printf 'import tessel\nprint(open("state.txt").read())\nopen("plot","w")\nraise NameError\n' > job.py
  "$T" run job.py > "$D/out" 2> "$D/err"
  grep -q -- --keep "$D/err" && "$T" run --keep job.py > "$D/out" 2> "$D/err"
  [ "$(cat "$D/out")" = 105 ] || broken "$(cat "$D/err")"
fi
counter job.py; resumed state.txt "$T" run job.py
