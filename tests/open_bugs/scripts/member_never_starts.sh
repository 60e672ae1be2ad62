#: Hangs, crashes, stopped jobs and slowness
#: A script waits for as long as a member of its cluster cannot start, and says so. That holds for an embedded member, and for those of
#: `tessel up --slurm` after a `SIGTERM`, whose allocation then idles. Mend the cause or stop the script, and give `sbatch --signal` with `B:`.
#: Shows: FAULT: the script still waits
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER; mkdir work; cd work
counter job.py; echo 100 > state.txt; stopped "$T" run job.py
mkdir "$(dirname "$(find "$TESSEL_HOME" -name packs-1 | head -1)")/packs-99"  # A later release's format.
timeout 200 "$T" run job.py 2> "$D/err" & script=$!
until grep -q "keeps failing" "$D/err"; do kill -0 $script || verdict 0 "the script ended"; sleep 0.1; done
sleep 2; kill $script || verdict 0 "the script ended"
wait $script; verdict 1 "the script still waits"
