# A program that reads a variable of the login

A resume in a new login or allocation must skip done tasks, so those variables do not count for the job. A model that printed `$JOB_NAME` then kept
its old answer. A first proof that this was a limit failed a model-run review: `getenv` can be seen, some of the variables are settings, and nothing was said.

## What is now observed

| Option | Verdict |
| --- | --- |
| Count them all for each call that ran a program | No model would ever be skipped in a new allocation. |
| Count the settings for each such call | Resuming with more cores, or from `tmux`, would repeat every model. |
| Look for the old value in the outputs | Values are `4` and `BATCH`, and `$((2 * NSLOTS))` leaves none. |
| **Count a setting for the calls that may have read it** | Chosen. |

"May have read" is any look-up in the task or by a program's `getenv`, or the name as a word in a program's arguments, its input, or any text that it opens.
A static program's `getenv` passes no hook, so any name in its executable counts: a second model-run review found that missing.
A text too large to search counts as having every name. The search only chooses what runs again. It serves the script's own programs too.

On a busy machine, a program that only opens 10 MB took 4, 10 and 5 ms if that was binary and so not searched, and 52, 41 and 42 ms if it was text.
At first a program searched its inherited input too, which the script took for a read.

## What is left

`test_a_resume_names_what_it_cannot_know` runs these four as `model.sh`, and resumes each with another `JOB_NAME` and `JOB_ID`.

| Keeps a wrong result | Its correct twin |
| --- | --- |
| `eval "echo \$$(echo job_name \| tr a-z A-Z)"` | The same with `scenario`, in a job that was first named after its scenario |
| `echo $((JOB_ID % 2))` | `mkdir $JOB_ID; echo 1; rmdir $JOB_ID`, the usual scratch folder |

**A name that is in no text.** A shell copies its whole environment as it starts, and looks names up in the copy. So do Python and Perl, and a static program
walks the list with no call. The first two start the same programs, have neither variable's name in any file or argument, and print the same bytes. All that shows
is that the list was read, which holds of every `sh model.sh`. A rule that ran the first again would repeat every done shell script.

**A variable that names the allocation.** Both of the second pair read it, and both print `1`. So does each MPI launcher read it, to find its nodes.
Whether a value reaches the result is decided inside the program. It is new in *every* allocation, so under a rule that ran readers again, a job that needs two
allocations would never finish. Nor has line by line one answer here: submitted again, it gets another number. Each call's result is the one that it gives in the
allocation where it ran. The same goes for displays, sockets, and what tasks take from their node.

Running a call again to compare would be that same repeat. The result is the same in each resume, and each says which variables differ. `--check` never resumes.
