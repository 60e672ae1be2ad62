#: Correct scripts that are refused
#: A task in a notebook changes a library's setting by a function that another cell has imported with `from`. Call it by its
#: module's name.
#: Shows: FAULT: .*(Unfit|unknown dialect)
. "$(dirname "$0")/notebook.bash"
notebook <<'P'
kernel = Kernel()
kernel.must("import csv, tessel\nfrom csv import register_dialect")
kernel.must("def add():\n    register_dialect('bars', delimiter='|')")
cell = kernel.run(f"{'add' if CONTROL else 'tessel.task(add)'}()\ncsv.get_dialect('bars')")
verdict(not cell.error, cell.error)
P
