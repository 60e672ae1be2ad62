# Readers that cannot be followed

The wrong result depends on when the disk changes, so **it can vary between runs**. A line that starts such a program gets a notice in every run. `--check` tries that line's
first two calls with and without each input on the disk, and so finds the container below, whether it opens the name or only asks for its status. It passes the twin.
It moves only files that the run has written, since other jobs may be reading older ones. A line that asks a server gets a notice if the disk lacks its input, unless it listens too, as MPI does. `--check` will not ask a server twice.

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
| A stand-in at the missing name, whose opening is an event | Breaks the twin below. A `stat` still has no event. |

A pending output can have no stand-in either, since an earlier call may be looking for that name:

```python
import subprocess, sys, time
from pathlib import Path
from tessel import ReadFile, WriteFile, task

CODE = b'#include <stdio.h>\nint main(int n, char **w) { return !fopen(n == 2 ? w[1] : "restart", "r"); }'
subprocess.run(["cc", "-static", "-xc", "-", "-o", "apptainer"], input=CODE, check=True)


@task
def cold_start():
    time.sleep(3)
    return subprocess.call(["./apptainer"])  # It looks for a restart, and there is none.


@task
def write(restart: WriteFile):
    Path(restart).touch()


@task
def warm_start(restart: ReadFile):
    return subprocess.call(["./apptainer", restart, *sys.argv[1:]])


cold = cold_start()
write("restart")
print(cold, warm_start("restart"))
```

Line by line it prints `1 0`, with the argument `wrong` or with none. In three runs each, Tessel printed `1 1` and `1 0`. A stand-in for `warm_start` would be on the disk
while `cold_start` runs, and the correct script's cold start would find a restart. To avoid that, each container would have to wait for all earlier calls, any of which may start one.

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
