#: Wrong answers
#: `fts_open` in a task's program gives paths in the node's work folder. Use `nftw`.
#: Shows: another stdout: exit status 0
"""A program walks its task's folder with `fts_open`, and prints a path in the node's work folder.

It passes if the program calls `glob` (`--args control`).
"""

import subprocess
import sys
from pathlib import Path

from tessel import WriteDir, sync, task

BODY = """char *roots[] = {"run", 0}; FTS *walk = fts_open(roots, FTS_PHYSICAL | FTS_NOCHDIR, 0);
for (FTSENT *each; (each = fts_read(walk));) if (each->fts_info == FTS_F) puts(each->fts_path);"""
if sys.argv[1:]:
    BODY = 'glob_t w; glob("run/*.txt", 0, 0, &w); puts(w.gl_pathv[0]);'
HEADERS = "".join(f"#include <{name}.h>\n" for name in ("stdio", "glob", "fts"))


@task
def index(run: WriteDir):
    run.mkdir()
    (run / "a.txt").write_text("1")
    return subprocess.check_output(["./.lister"], text=True)


source = f"{HEADERS}int main(void) {{ {BODY} }}"
subprocess.run(["cc", "-x", "c", "-o", ".lister", "-"], input=source, text=True, check=True)
print(sync(index(Path("run"))))
