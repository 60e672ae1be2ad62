#: Wrong answers
#: After `x = step(x)` fails in a notebook, `x` has lost its old value. Assign to a new name.
#: Shows: FAULT: the earlier result is now: ValueError: math
# `result = fit(-1)` fails. Line by line, `result` keeps its earlier value. Control: the failing call is not assigned.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
kernel = Kernel()
kernel.must("""
    import math
    from tessel import task
    @task
    def fit(x):
        return math.sqrt(x)
    result = fit(25)
    print(result)
""")
assert kernel.run("fit(-1);" if CONTROL else "result = fit(-1)").error.startswith("ValueError")
cell = kernel.run("print(result)")
verdict(cell.out == "5.0", f"the earlier result is now: {cell.out or cell.error}")
STORY
