#: Wrong answers
#: A notebook that is renamed before its `import tessel` shares its job with a new one that has the old name by then.
#: So one undoes the other's files after a kill. Shut its kernel down after the rename.
#: Shows: FAULT: the table has ice *\n
. "$(dirname "$0")/job.bash"
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/Untitled.ipynb
kernel() { timeout 60 "$PYTHON" -m IPython --simple-prompt --no-banner <<P
import os, tessel
print(tessel.task(str)("$1"), file=open("table", "a"), flush=True)
$2
P
}
touch Untitled.ipynb; mv Untitled.ipynb ocean.ipynb; touch Untitled.ipynb
kernel ocean "os.kill(os.getpid(), 9)"
while "$T" jobs | grep -q running; do sleep 0.1; done
kernel ice
grep -q ocean table; verdict $? "the table has $(xargs < table)"
