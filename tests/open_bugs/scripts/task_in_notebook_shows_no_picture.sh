#: Wrong answers
#: In a notebook, a task's `plt.show()` or `IPython.display.display` only prints text, and figures that a task leaves open are not shown.
#: Return the figure or table, and show it in the cell.
#: Shows: FAULT: 0 pictures
. "$(dirname "$0")/notebook.bash"
notebook <<'P'
kernel = Kernel()
kernel.must("import tessel\nfrom IPython.display import display")
kernel.must("""
    def draw():
        display({"image/png": "AAAA"}, raw=True)
""")
cell = kernel.run("draw()" if CONTROL else "tessel.task(draw)()")
verdict(cell.pictures == 1, f"{cell.pictures} pictures; {cell.out} {cell.error}")
P
