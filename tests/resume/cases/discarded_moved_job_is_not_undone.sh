# An embedded job is discarded after its folder has moved into another. The next run there does not undo it.
. "$(dirname "$0")/../../open_bugs/scripts/lib.bash"; unset TESSEL_CLUSTER; mkdir -p now/study archive; cd now/study
counter study.py; echo -n 100 > state.txt
stopped "$T" run study.py; cd "$D"
mv now/study archive/first; "$T" discard --all || broken "discard failed"
cd archive/first; timeout 60 "$T" run study.py 2> "$D/err"; status=$?; cat "$D/err"; got=$(cat state.txt)
[ "$status $got" = "0 115" ]
verdict $? "exit $status, state.txt is $got; line by line: 115"
