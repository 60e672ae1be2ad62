#: Wrong answers
#: A resume keeps a result though a new library lies earlier on `LD_LIBRARY_PATH`. Use `--fresh`.
#: Shows: FAULT: the resume printed 1, and the model
# A task runs a model that is linked against libphysics.so. The user builds their own in a folder that is earlier on
# the same LD_LIBRARY_PATH. The resume skips the task. Control: the new library replaces the old one.
. "$(dirname "$0")/job.bash"
mkdir own-lib site-lib; export LD_LIBRARY_PATH=$PWD/own-lib:$PWD/site-lib
build() { echo "int physics(void) { return $2; }" | cc -x c -shared -fPIC -o "$1/libphysics.so" - || broken "no cc"; }
build site-lib 1
printf '#include <stdio.h>\nint physics(void);\nint main(void) { printf("%%d\\n", physics()); }\n' > ../model.c
cc ../model.c -Lsite-lib -lphysics -o model || broken "no cc"
cat > study.py <<'E'
import os, subprocess, tessel
CTL = tessel.untracked(os.path.abspath("../ctl"))
@tessel.task
def simulate():
    return int(subprocess.check_output(["./model"]))
print(tessel.sync(simulate()))
assert not os.path.exists(f"{CTL}/stop")
E
touch ../ctl/stop; stops study.py; rm ../ctl/stop
build "$([ $CONTROL ] && echo site-lib || echo own-lib)" 2
got=$(run study.py) || broken "the resume failed"
[ "$got" = "$(./model)" ]
verdict $? "the resume printed $got, and the model gives $(./model)"
