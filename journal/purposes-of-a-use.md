# Why a task uses a path

## The problem

Words in a task's code decided three answers. `tell` or `getsize` said that an append depends on the log's size, so a Perl program's `-z`
and `RotatingFileHandler` were missed. `subprocess` said that a `mkdir` may rely on failing, so compiled code was missed. And a file that
a library read once counted for one call, so the others kept their records after it changed.

## Sizes and folders

| Option | Verdict |
| --- | --- |
| Any append by a program reads the file | Sound, and makes every `>> log` ensemble serial. |
| Any `fstat` or `lseek` on the log is a question | Python's `open` makes three of its own, and Fortran asks as it starts. So that is every task. |
| **Each counts, unless it is shown to be the runtime's own** | Chosen. Python's are made at the same instruction as the `open`. Fortran's come before `main`, and reach the program only by `INQUIRE` or `FTELL`. |

A task that asked is checked by size alone. The calls behind it run again side by side, on blank files of the sizes that their first attempts predict.
A second miss puts the line in order. A chain that is built on such a call is taken back with it, so chains that share one log through a static program are about serial.
The system's `cat` is let off, and so is a position of 0 that no seek has led to. Letting off Perl's `open` was tried, and was wrong: `tell` returns what `open` saw.

For `mkdir` and `stat`, the library calls back into Python, which looks at its stack. That replaces an audit hook, which slowed all code.
A wrong guess was that a `ctypes` callback would do: it swallows an exception from a signal's handler. The library now raises that again.

## Files read once

| Option | Verdict |
| --- | --- |
| Count all that a worker has read for each later call | Sound, but one edited input runs most of an ensemble again: 23 of 40 calls. |
| Judge by the library's globals, or by a name among its constants | Built first. It missed closures and compiled code that is passed the path, and PIL's first `open` looked like a cache. |
| **Later calls inherit each read, until the same code is seen to read that file again** | Chosen. Where a change makes it matter and nothing has been seen, one call runs twice on a new worker. |

A *reader* is a task's code with Python's stack at the read. Compiled code has no stack, so the file's name without its digits stands in, with a count of uses.
A reader that has read all of its files again is trusted with others too. That is the one inference left.
A cache that checks the file's time looks as if it kept the file, unless a worker has seen it reload. It is then refused in vain.

The first version ran a call again if its worker had already read a later call's forwarded file. Such a call now gets a new worker first.
A ticket carries about 30 bytes and a name for each inherited file. So a worker is replaced after 128 to 1,024 files, or 2,048 calls and more that only inherit, by how long its readers took.

Templates used to import the script's libraries in the node's directory, so a `./settings` was silently not found. They now do so in the script's.
Making every call look at those files would cost every plain task. So only each worker's first call reports them, and a difference stops the job.

## What it costs

CPU time in a task for each new undeclared path, over 500 paths, with the callback off and on in turn. The machine was busy (load 40 on 32 cores).

| | Off | On |
| --- | --- | --- |
| `os.path.exists` | 9, 7, 7 µs | 40, 25, 26 µs |
| `Path.read_text` | 31, 21, 21 µs | 50, 40, 46 µs |

A task with no undeclared path makes no callback. A static program now also stops at `fstat` and `lseek`, which was not timed.

## The lists that remain

| List | What it decides |
| --- | --- |
| `script/files/commands.py` | How long the script waits. What it lacks waits for all tasks, and the real program runs either way. `test_known_commands.py` runs each option on 25 random sets of paths, and checks that nothing unreported changes. Deleting it would make a loop with `os.system("mkdir -p run")` serial. One hole was mended: `posix_spawn` went by the name in the arguments. |
| `script/files/followers.py` | It has no names. The worker observes where each inode went. |
| `ambient/libraries.py` | Which of two mechanisms carries an option. An unnamed library's options were right without it, from a `with` block in the script and from a task. |
| `_TESTS` in `worker/files/purposes.py` | Which functions of the standard library drop a status unread. What it lacks runs again. |
