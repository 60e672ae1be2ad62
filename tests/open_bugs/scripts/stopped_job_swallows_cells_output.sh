#: Wrong answers
#: Once a notebook's job has stopped, its cells print nothing. Restart the kernel.
#: Shows: FAULT: print\('hello'\) shows '', with the error ''
# A call asks for more cores than there are, which stops the job. A later cell with no task must still print, or fail.
# Control: the call asks for one core.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
kernel = Kernel()
kernel.run(f"""
    from tessel import task
    @task(cores={1 if CONTROL else 1000})
    def simulate():
        return 1
    simulate()
""")
cell = kernel.run("print('hello')")
verdict(cell.out == "hello" or cell.is_refused, f"print('hello') shows {cell.out!r}, with the error {cell.error!r}")
STORY
