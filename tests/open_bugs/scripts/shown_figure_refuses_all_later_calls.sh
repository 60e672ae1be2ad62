#: Correct scripts that are refused
#: After `plt.show()` in a notebook's task, every later sync is refused. Restart the kernel, and return the figure.
#: Shows: FAULT: 0 pictures
# A task draws a figure and calls plt.show(). The cell must show it or be refused, and a later cell's unrelated task must
# work. Control: the task saves and closes the figure.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
kernel = Kernel()
kernel.must(f"""
    from tessel import task
    import matplotlib.pyplot as plt
    @task
    def draw():
        plt.figure()
        plt.plot([0, 1])
        {"plt.savefig('a.png'); plt.close()" if CONTROL else "plt.show()"}
    @task
    def double(x):
        return 2 * x
""")
kernel.must("plt.plot([1, 2]);")
drawn = kernel.run("draw();")
later = [kernel.run("print(double(2))") for _ in range(2)][-1]
is_drawn = CONTROL or drawn.pictures == 1 or drawn.is_refused
verdict(is_drawn and later.out == "4", f"{drawn.pictures} pictures; two cells later, double(2) gives {later.out or later.error}")
STORY
