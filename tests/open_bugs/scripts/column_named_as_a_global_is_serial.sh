#: Hangs, crashes, stopped jobs and slowness
#: A task uses a formula and then `query` on a column that has the name of one of your globals. The run starts again, with that line
#: in the script. Rename the global.
#: Shows: FAULT: the run started again
. "$(dirname "$0")/job.bash"
"$PYTHON" -c 'import pandas' || needs pandas
cat > job.py <<P
import ast, pandas as pd, tessel
${CONTROL:+other_}x = 1
@tessel.task
def fit(formula):
    ast.parse(formula)  # As Patsy does.
    return len(pd.DataFrame({"x": [1, 2]}).query(formula))
print(fit("x > 1"))
P
finishes job.py > ../out 2> ../err
verdict "$(grep -c 'starts again' ../err)" "the run started again"
