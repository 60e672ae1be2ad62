# The pipe on which `--detach` waits is no outside effect.
. "$(dirname "$0")/../../open_bugs/scripts/job.bash"
echo 'import tessel; print(sum(tessel.task(lambda: (n for n in range(4)))()))' > job.py
run --detach job.py > ../out 2> ../err
until grep -q "ended with status" ../err; do sleep 0.1; done
[ "$(cat ../out)" = 6 ]; verdict $? "$(cat ../out ../err)"
