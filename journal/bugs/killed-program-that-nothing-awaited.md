# A killed program that nothing waited for counted as done

**Found by** a model-run tester (`killed_program_never_waited_for`).

**How it showed.** A task only read a `Popen`'s output, or a shell started its program with `&`. The program was killed from
outside, and the call was done with part of its output.

**Cause.** Kills were noticed only in the hooks of `wait`.

**Fix.** At a task's end, `worker/unwaited.py` reads how the worker's zombies ended, and what the template has noted of its
orphans. A program may have asked for a signal at its parent's end, so the third attempt stands. At first that held only for
orphans, and a tester showed a thread's program that voided every attempt. `prctl` is hooked too, since a `Popen` waits as it is freed.

**Cost.** A task whose program always ends by such a signal runs three times. An orphan that has left the worker's process group
is not seen.

**Test.** The `unwaited` and `orphaned` forms of `test_a_task_whose_program_is_killed_runs_again`, and
`test_a_program_may_ask_to_end_with_its_thread`.
