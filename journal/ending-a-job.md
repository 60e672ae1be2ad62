# The end of a job, and a job that the heads have lost

**The problem.** After a clean finish the same command starts a new job. So a run that finishes its
job and still exits with a failure invites a second update. In 0.2.0 the heads erased the job, the master
waited up to 2 s for the nodes, and an embedded cluster 2 s more. A signal in that time gave 102 for 101.
Random faults met it 76 ms after a script's last line.

**One commit point**: the heads' record that the job has finished. Whatever can fail or block comes
before it: publishing, leftovers, syncs, standard output and error. Originals go only after it. Before,
they went even if the commit had been interrupted, and a master that had stopped still answered as if it had finished.

**Ctrl-C** is ignored from the commit until the process is gone. During the commit only the first is
ignored, since the heads may be away for good. The handler has to be `SIG_IGN`: Python puts the
default back in place of a function before it runs the user's finalizers.

**`kill -9`** cannot be made atomic with an exit status. The options:

| Option | Verdict |
| --- | --- |
| Only shorten the window | The wait for nodes is now 0.2 s, and heads tell the slow ones. But finalizers can take any time. |
| Commit last, after the finalizers | The link's threads are dead by then. Not built. |
| Keep the originals until the exit, and start again from them | Right, but it repeats a week of computing whose results are in place. Not built. |
| **A mark** from before the commit until the C library's `exit` | Chosen. |

The mark holds the job's id. A run that gets the same id from the heads knows that the commit never
happened, and resumes. Any other knows that it did, and refuses. That needs no new question to the heads,
and works on an embedded cluster, whose records are gone by then. Only a job that overwrote an
input sets it, so others pay no sync.

The mark first went as the interpreter emptied `sys`. A kill half a second after the commit then still gave 102, once
in one try at a load of 47: the last collection comes later. As a C exit handler, `unlink` still came 2 to 15 ms
before the exit, eight runs at that load: other libraries' handlers and destructors follow it, for as long as they like.
The one thing that `exit` does after those is to flush streams. So the step is now the `write` function of a stream
from `fopencookie`, and it is the process's last system call but `exit_group`: 0.3 to 0.5 ms before it under `strace`, three runs
at a load of 38. That much stays, since only a parent can learn a process's status, and a parent could be killed in turn.

**A lone head that returns empty** gives the name a new id, and 0.2.0 then deleted the old id's journal and
originals: 115 for 110. With the mark, a journal that is still there means a job that neither finished nor
was discarded here. The new job takes it over and starts from its originals, which is right whatever became
of the records, so I did not build the refusal.

**From another `TESSEL_HOME`** there is neither mark nor journal, and both cases applied the update twice. So did
running an unfinished embedded job's command on a named cluster.

| Where the evidence could lie | Verdict |
| --- | --- |
| On the nodes, or a tombstone on the heads | An embedded cluster is inside the home. |
| A hidden file in the working directory | The script's listings, and tasks that take `"."`, would see it. |
| An attribute on each updated file | Exact, but as many removals after the commit as there are files. |
| **An extended attribute on the working directory** | Chosen: the *flag*. Without attributes, a hidden file goes where a stash would. |

A run that finds another job's flag stops only when it is about to overwrite a file that it has read, and that is
older than itself. So an analysis goes through, as does a script that makes its inputs anew. The flag has the
checksums of four originals, and is void once the user has put those back. It goes just before the mark, and in the same way.

**Dead masters' folders.** A master locks its folder, and clears its user's unlocked ones as it starts. The name has
the host's in it, since a lock on a shared `TMPDIR` may not reach another machine.

**A stopping head** first stops answering. My first fix did that just before it closed the records, and still
logged a traceback in the sixth round of `down` and `up`: the keeper closes them earlier, as it is cancelled.
