#: Correct scripts that are refused
#: A notebook or a test leaves its folder between `import tessel` and its first call, as by `%cd` or
#: `monkeypatch.chdir`. A task's undeclared file there stops the job, and ends pytest with no report. Change the folder
#: before the import.
#: Shows: (?s)in a folder that this job has left.*FAULT: the output is missing
# control: the folder is changed before the import.
. "$(dirname "$0")/lib.bash"; unset TESSEL_CLUSTER
mkdir notebooks runs; cd notebooks; [ "$2" = control ] && early='%cd ../runs'
export TESSEL_SLOTS=1 IPYTHONDIR=$D/ipython JPY_SESSION_NAME=$PWD/a.ipynb
timeout 60 "$PYTHON" -m IPython --simple-prompt --no-banner 2>&1 <<P
$early
import pathlib, tessel
%cd ../runs
@tessel.task
def simulate(): pathlib.Path("output").write_text("done")

simulate()
P
output=$(cat ../runs/output 2> /dev/null); [ "$output" = done ]; verdict $? "the output is ${output:-missing}"
