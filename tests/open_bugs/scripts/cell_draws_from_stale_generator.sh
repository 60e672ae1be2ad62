#: Wrong answers
#: After tasks have called `np.random.seed`, a later cell draws from the old state, and is refused only afterwards. Give each
#: task its own generator.
#: Shows: FAULT: it draws 0\.5488135039273248, and line by line
# Tasks call np.random.seed, and a later cell draws. It must print the line-by-line number, or be refused as a script is.
# Control: the cell seeds the generator itself.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
import numpy as np
wanted = str(np.random.RandomState(2).rand(2)[1])
kernel = Kernel()
kernel.must("""
    from tessel import task
    import numpy as np
    np.random.seed(0)
    @task
    def simulate(member):
        np.random.seed(member)
        return np.random.rand()
""")
kernel.must("print([simulate(i) for i in range(3)])")
cell = kernel.run("np.random.seed(2); np.random.rand()\n" * CONTROL + "print(np.random.rand())")
verdict(cell.out == wanted or cell.is_refused, f"it draws {cell.out or cell.error}, and line by line {wanted}")
STORY
