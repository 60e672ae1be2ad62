# Which job a run belongs to

## The problem

Release 0.2.0 knew a job by its command alone. `cd a; python ../run.py` stopped early, and
`cd b; python ../run.py` printed a's results with status 0, since the tasks opened `co2.txt` in place
and no fingerprint showed the folder. In the same way, a variable that only the model's executable
read (`SCENARIO=a`, then `b`) changed nothing that Tessel compared.

## The folder

| Option | Why not, or why |
| --- | --- |
| The folder in each fingerprint | The results would be right, but two folders would still share one job, fence each other, and undo each other's files. |
| The bare name for the first folder, a suffix for later ones | Two runs that start at once both find the name free. |
| The folder's path in the name, and nothing else | A moved job could be reached only under its old path, where a new run would then take the results of the new folder. |
| Renaming a job when it moves | One conditional write across two claims, and the journals' home and the embedded cluster's folder would move too. |
| **A tag in the name, and the folder in the job's record** | Chosen. The tag only makes names unique. Each run rewrites the record as it takes the job over, in the same write, and chooses among the unfinished jobs of its title by their records. It costs one more question to a head. |

The manual promised that a moved or copied folder resumes under the same `--job`. That is the very
thing that must not happen by accident, so a copy now needs `--moved-from`. A renamed folder is the
same folder, and is known by its inode and time of birth. The inode alone will not do: ext4 gives a
removed folder's number to the next one. Treating a folder whose old path is gone as moved was
rejected for the same reason. The path wins where identities differ, or a job could not resume on
another machine's copy at the same path.

`--moved-from` first demanded a job at exactly that path. The promise check, which moves jobs at
random moments, could not say where a job last opened, or whether it had. A batch script cannot
either. So a folder above will do, and a `--job` name that is in use nowhere starts a new job.

### Jobs of earlier releases

They have a folder on record only if they changed a file: the journal's heading is in the ledger. I
expected to find it somewhere for the rest, but the state that holds it travels with the calls, which
are not stored. Such a job is taken to belong to its script's folder. From any other folder the run
starts a new job, and says how to claim the old one. That can still be wrong once, for a job that ran
in `a/` and is then started in the script's own folder. Refusing them all would have broken the usual
upgrade to prevent that.

A second look found nothing more. A job of 0.2.0 whose task read `co2.txt` in place was stopped, and no file of its
cluster held its folder's name: not the records, the packs or the logs. Nor do they say which files a task read. Only
running a done task again could tell, and the upgrade promises not to. So the run says that it is guessing.
Tried with jobs that 0.2.0 left in `a/`: a run in `b/` started anew, and one in the script's folder took a's result with that
notice. So did the same `--job NAME` in another folder that has its own copy of the script.

## The environment

| Option | Why not, or why |
| --- | --- |
| Watch `getenv` in children | Shells and Python copy the whole environment as they start, so all would count anyway. |
| Count variables only for tasks that start a program | Compiled libraries read them too. |
| Stop the run on a difference | It refuses a correct script, and costs a batch job its place in the queue. |
| **Name the differences, and run again** | Chosen. Results that a run does not match are kept, so the user can stop, go back and lose nothing. |

The master salts each function's digest with the number of the environment, among those that the
ledger has seen. The first is 0, so older ledgers match and no call pays anything. A digest of the
environment itself would not do: adding a name to `TESSEL_IGNORE_ENV` would change it, and lose the
very work that the user meant to keep. So the ledger has a keyed digest for each variable, and they are
compared under today's list. A short secret could still be guessed from its digest by someone who can
read the ledger.

The list of ignored names was written from memory of shells, terminals and schedulers. It is tested
against a made-up login and allocation, not at a real site.

## What a worker starts with

Workers took the script's environment after they had started, too late for the loader, and also for
Python's encoding and NumPy's choice of routines. Listing the early variables would miss some, so the
template now starts with all of them, but for those by which the node finds its own Python packages.
The loader's come from `/proc/self/environ`: a script that sets `LD_LIBRARY_PATH` in `os.environ`
does not change what it loads itself, and so must not change what its tasks load.
