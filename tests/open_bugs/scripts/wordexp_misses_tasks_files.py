#: Wrong answers
#: `wordexp` in a task's program misses the task's own files. Use `glob`.
#: Shows: another stdout: exit status 0
"""A program expands `run/*.txt` with `wordexp`, and finds none of the files that its task has written.

It passes if the program calls `glob` (`--args control`).
"""

import subprocess
import sys
from pathlib import Path

from tessel import WriteDir, sync, task

BODY = 'wordexp_t w; wordexp("run/*.txt", &w, 0); puts(w.we_wordv[0]);'
if sys.argv[1:]:
    BODY = 'glob_t w; glob("run/*.txt", 0, 0, &w); puts(w.gl_pathv[0]);'
HEADERS = "".join(f"#include <{name}.h>\n" for name in ("stdio", "glob", "wordexp"))


@task
def index(run: WriteDir):
    run.mkdir()
    (run / "a.txt").write_text("1")
    return subprocess.check_output(["./.lister"], text=True)


source = f"{HEADERS}int main(void) {{ {BODY} }}"
subprocess.run(["cc", "-x", "c", "-o", ".lister", "-"], input=source, text=True, check=True)
print(sync(index(Path("run"))))
