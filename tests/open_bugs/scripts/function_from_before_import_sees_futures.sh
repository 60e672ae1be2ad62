#: Wrong answers
#: A notebook's function from before `import tessel` gets futures, so `is None` is wrong. Import Tessel first.
#: Shows: FAULT: they count \['4', '4'\], and should count
# A helper is defined in a cell, and a class is imported from a module, before `import tessel`. Each counts the members that
# gave a result. Control: Tessel is imported first.
. "$(dirname "$0")/notebook.bash"
notebook <<'STORY'
COUNT = "def count(results): return len([each for each in results if each is not None])"
Path("helpers.py").write_text(f"{COUNT}\nclass Study:\n    def count(self): return count(self.results)")
kernel = Kernel()
kernel.must("import tessel" if CONTROL else "pass")
kernel.must(f"import helpers\nstudy = helpers.Study()\n{COUNT}")
kernel.must("""
    from tessel import task
    @task
    def simulate(member):
        return None if member % 2 else 1.5
""")
cells = [kernel.run(f"study.results = [simulate(i) for i in range(4)]\nprint({use})") for use in ("count(study.results)", "study.count()")]
verdict(all(c.out == "2" or c.is_refused for c in cells), f"they count {[c.out or c.error for c in cells]}, and should count 2")
STORY
