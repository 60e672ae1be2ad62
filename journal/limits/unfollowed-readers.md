# Readers that cannot be followed

These pairs fall short of the other limits in two ways. The wrong result depends on when the disk changes, so it can vary between runs. And `--check` does not find it,
since it will not rehearse what it cannot undo. It only notes that. A line that starts such a program gets a notice in every run. One that asks a server gets none.

## A container

```python
import subprocess, sys, time
from pathlib import Path
from tessel import ReadFile, task

NAME = '"namelist"' if sys.argv[1] == "wrong" else "words[1]"
CODE = f'#include <stdio.h>\nint main(int n, char **words) {{ return !fopen({NAME}, "r"); }}'
subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=CODE.encode(), check=True)


@task
def model(namelist: ReadFile):
    time.sleep(1)
    return subprocess.call(["./apptainer", namelist])


Path("namelist").write_text("1")
result = model("namelist")
Path("namelist").unlink()
print(result)
```

Line by line, both `wrong` and its twin print 0. In three runs each, Tessel printed 1 and 0. The twin is the documented recipe.
Both programs get the same arguments. Their system calls cannot be seen, and `inotify` has no event for a failed `open` or a `stat`.

| Rule | Why not |
| --- | --- |
| Run the call again once the disk has its version | In a chain, or with a rewritten namelist, the disk never has it. |
| Refuse whenever the disk differs | Refuses the twin. |
| A stand-in at the missing name, whose opening is an event | Not built. The script, its programs and other containers would find a file that line by line is not there. A `stat` still has no event. |

## A server

```python
import os, socket, sys, time
from pathlib import Path
from tessel import ReadFile, task


@task
def ask(path: ReadFile):
    time.sleep(1)
    with socket.socket(socket.AF_UNIX) as server:
        server.connect(sys.argv[1])
        server.sendall(f"{os.path.abspath(path)} {Path(path).read_text()}".encode())
        return server.recv(9)


Path("namelist").write_text("1")
answer = ask("namelist")
Path("namelist").write_text("2")
print(answer)
```

One server reads the path, and its twin takes the uploaded text. Line by line, both answer 1. In three runs each, they answered 2 and 1.
The script and all that it sends are the same, so any rule that stops the first stops every upload of a declared file.
