#: Hangs, crashes, stopped jobs and slowness
#: After `state, flux = step(state)` fails in a notebook's loop, `flux` has lost its last value, and is undefined.
#: Put the loop in a `try`.
#: Shows: FAULT: flux is NameError.*after an assignment 0
# Control: the loop has a `try`.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
kernel = Kernel()
kernel.must("""
    from tessel import task
    @task(returns=2)
    def step(state):
        if state == 3:
            raise ValueError("unstable")
        return state + 1, state * 10
    state = flux = 0
""")
loop = "for year in range(6): state, flux = step(state)"
kernel.run(f"try:\n    {loop}\nexcept ValueError:\n    pass" if CONTROL else loop)
kept = kernel.run("print(flux)")
kernel.run("flux = 0")
new = kernel.run("print(flux)")
verdict(
    (kept.out, new.out) == ("20", "0"),
    f"flux is {kept.out or kept.error}, and after an assignment {new.out or new.error}",
)
STORY
