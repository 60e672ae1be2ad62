#: Wrong answers
#: In a notebook, a task prints a wide frame with fewer columns than a cell does. Set `display.max_columns`.
#: Shows: FAULT: the cell prints 18 values, and the
# A task prints a frame of 18 columns. It must print what the cell does. Control: 4 columns.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
kernel = Kernel()
kernel.must(f"""
    from tessel import task
    import pandas as pd
    def show():
        print(pd.DataFrame([[1.5] * {4 if CONTROL else 18}]))
""")
plain, by_task = kernel.must("show()"), kernel.must("task(show)();")
verdict(plain == by_task, f"the cell prints {plain.count('1.5')} values, and the task {by_task.count('1.5')}")
STORY
