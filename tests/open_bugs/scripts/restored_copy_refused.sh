#: Correct scripts that are refused
#: A resume in a copy at the job's old path, while the old folder lies beside it. Add `--moved-from .`.
#: Shows: FAULT: exit 1, state.txt is 105
# A job stops half way. I keep its folder as a backup and go on in a copy at the same path (`mv exp exp.bak; cp -r exp.bak exp`).
# `control`: the old folder is moved out of the neighbourhood. Right: 110.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir -p a/b/c/exp far/away; cd a/b/c/exp; counter study.py; echo 100 > state.txt
stopped "$T" run study.py
cd ..; backup=exp.bak; [ "$2" = control ] && backup=$D/far/away/exp.bak
mv exp $backup; ${COPY:-cp -r --preserve=mode,timestamps} $backup exp; cd exp
timeout 60 "$T" run study.py; status=$?
[ "$status $(cat state.txt)" = "0 110" ]; verdict $? "exit $status, state.txt is $(cat state.txt)"
