#: Hangs, crashes, stopped jobs and slowness
#: A task lacks the built-in names that IPython adds, so its bare `display` raises `NameError`. Return the value, and show it in the cell.
#: Shows: FAULT: NameError: name 'display'
. "$(dirname "$0")/notebook.bash"
notebook <<'P'
kernel = Kernel()
kernel.must("import tessel\ndef show():\n    display(1)")
cell = kernel.run("show()" if CONTROL else "tessel.task(show)()")
verdict(not cell.error, cell.error)
P
