# The script passes a (made-up) private key, kept in a folder that is not hidden, to a program, as in `scp -i KEY`. No task is given it. `control`: --identity KEY.
# Right: the key's text is nowhere in the cluster's folder.
. "$(dirname "$0")/lib.bash"
up --nodes 2 --slots 1; mkdir -p exp/keys; (umask 077; echo MADE-UP-SECRET-4711 > exp/keys/id_test); cd exp; sleep 1
flag=-i; [ "$2" = control ] && flag=--identity
cat > study.py <<P
import subprocess, tessel
@tessel.task
def square(x): return x * x
subprocess.run(["true", "$flag", "keys/id_test", "forcing.nc", "."])  # Stands in for scp.
print(tessel.sync(square(3)))
raise RuntimeError("stop here")
P
stopped "$T" run study.py
found=$(grep -rla MADE-UP-SECRET "$D/cluster"); grep -rla MADE-UP-SECRET "$D" | xargs ls -l
[ -z "$found" ]; verdict $? "the key is in: ${found:-no file of the cluster}"
