# The undo logs' names decide which is taken, so up to seven copies are tried.
# Right: each resumes. `--moved-from` names a folder above all earlier places.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"
up --nodes 2 --slots 1; mkdir -p runs/0; cd runs/0; echo -n 100 > state.txt; counter job.py; stopped "$T" run job.py
touch "$D/stop"
for copy in 1 2 3 4 5 6 7; do
  cp -r . ../$copy; old=$D/runs; cd ../$copy
  timeout 60 "$T" run --moved-from "$old" job.py 2> "$D/err"
  grep -q "stop here" "$D/err" || verdict 1 "copy $copy: $(cat "$D/err")"
done
verdict 0 "each copy resumed"
