#: Hangs, crashes, stopped jobs and slowness
#: A task returns an unsorted sparse matrix, another sorts it as it reads, and a third does not. The run starts again, with the
#: first or the second in the script, and a notebook's cell fails. Call `sum_duplicates()` in the task that makes it.
#: Shows: FAULT: the run started again
. "$(dirname "$0")/job.bash"
cat > job.py <<'P'
import scipy.sparse as sp, tessel
A = tessel.task(sp.csr_array)(([1e16, -1e16, 1.0], [2, 1, 0], [0, 3]))
largest = tessel.task(lambda A: A.max())(A)
print(tessel.task(lambda A: A @ [1, 1, 1])(A), largest)
P
finishes job.py > ../out 2> ../err
grep -q '^\[0\.\]' ../out || verdict 1 "another answer than line by line: $(cat ../out)"
verdict "$(grep -c 'starts again' ../err)" "the run started again"
