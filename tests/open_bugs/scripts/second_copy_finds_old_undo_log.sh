#: Correct scripts that are refused
#: A stopped job is copied for a second time, and `--moved-from` names a folder above both earlier places. The run can say that the
#: undo log is older than the files, and advise `--keep`, which would repeat updates. Name the folder where it last ran.
#: Shows: is older than the job's files
# The undo logs' names decide which is taken, so up to seven copies are tried.
# Right: each resumes. Control, as a second argument: `control` names the last folder itself.
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1; mkdir -p runs/0; cd runs/0; echo -n 100 > state.txt; counter job.py; stopped "$T" run job.py
touch "$D/stop"
for copy in 1 2 3 4 5 6 7; do
  cp -r . ../$copy; old=$D/runs; [ "$2" = control ] && old=$PWD; cd ../$copy
  timeout 60 "$T" run --moved-from "$old" job.py 2> "$D/err"
  grep -q "stop here" "$D/err" || verdict 1 "copy $copy: $(cat "$D/err")"
done
verdict 0 "each copy resumed"
