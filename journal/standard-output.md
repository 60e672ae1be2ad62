# Standard output in program order

**Problem.** The script, its tasks, compiled code and child processes all print, and the result must
be the sequential run's, without making a call wait.

**In the script.** Replacing `sys.stdout` misses `os.write`, compiled code and handlers that hold the
old stream. So while tasks are unfinished, descriptor 1 points at a spool file, and a call costs one
flush and one `lseek`: 0.5 µs. A child that shares standard output waits for earlier tasks instead,
so that it gets the real terminal.

My first version kept the spool in force under `redirect_stdout` too. A `Tee` object then writes a
task's text back into the spool, behind the marks, where a failure would discard it. Each change of
stream now waits for earlier tasks, which `with open(...), redirect_stdout(...)` needs in any case.

**In a worker.** A pipe needs a reading thread, which deadlocks against a Fortran routine that prints
while it holds the GIL. A plain file is wiped by `> /dev/stdout`. So descriptor 1 is a memory file
sealed against shrinking, and that idiom fails loudly once there is something to lose. A silent call
costs 0.7-1.0 µs with the flush of C's buffers, and a call that prints one line 3.7-5.4 µs.

I assumed `os.memfd_create`. Conda's builds of Python lack it, and every worker died on 3.12 to 3.14
until the call went through the C library.
