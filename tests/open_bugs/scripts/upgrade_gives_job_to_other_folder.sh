# `--job spinup` of 0.1.0 stops half way in exp. After the upgrade, `--job spinup` is run in exp2, and then in exp.
# `control`: nothing is run in exp2. Right: 110 in exp, or a refusal that changes nothing.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
old=$TESSEL_010; [ -x "$old" ] || broken "no 0.1.0"
mkdir exp exp2; counter exp/study.py; counter exp2/study.py; echo 500 > exp2/state.txt; cd exp; echo 100 > state.txt
stopped "$old" run --job spinup study.py
[ "$2" = control ] || (cd ../exp2; timeout 60 "$T" run --job spinup study.py; echo "exp2: exit $?, $(cat state.txt)")
resumed state.txt "$T" run --job spinup study.py
