#: Wrong answers
#: Code under `%run -i`, `%%prun` or `!` gets futures in place of values. Sync them first.
#: Shows: FAULT: they count \['4', '4', '4'\], and should
# Code under %run -i, %%prun and in a shell line's braces counts the results of an earlier cell. Control: that cell syncs them.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
COUNT = "len([each for each in results if each is not None])"
Path("report.py").write_text(f"print({COUNT})")
kernel = Kernel()
kernel.must("""
    from tessel import sync, task
    @task
    def simulate(member):
        return None if member % 2 else 1.5
""")
cells = []
for code in "%run -i report.py", f"%%prun -q\nprint({COUNT})", "!echo {%s}" % COUNT:
    kernel.must(f"results = {'sync' * CONTROL}([simulate(i) for i in range(4)])")
    cells.append(kernel.run(code))
verdict(all(c.out == "2" or c.is_refused for c in cells), f"they count {[c.out or c.error for c in cells]}, and should count 2")
STORY
