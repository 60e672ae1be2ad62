# State that cannot be sent

`unsent_state/pairs.py FORM wrong` and `pairs.py FORM twin` are the pairs. Each ran once line by line, three times under Tessel with
one result, and once under `--check`, which fails each wrong one. Each twin is right.

## A library's fills in the script

The script and its tasks call a routine that starts lazily. The wrong one's tasks pass another size, which line by line is ignored.
The last column is from a run with that rule taken out of `fills.py`.

| Form | The module keeps | Wrong one: line by line, here | The twin, if it is sent |
| --- | --- | --- | --- |
| `handle` | A small integer, for compiled code. It is no descriptor. | 7, 8 | Gives 0 for 7. |
| `flag` | True, once compiled code is set up. | 7, 8 | Gives 63 for 7. |
| `object` | A float, with a lock. | 3.5, 4.0 | Raises `TypeError`, since it never makes its lock. |
| `scratch` | The path of a temporary file. | 7, 8 | Runs in order. |

## A resume that finds a cache warmer

In `resume_keeps_reader_of_whole_cache`, [since fixed](../bugs/resume-kept-an-inner-reader-of-a-cache.md), an edit makes the script fill
one more key. The done task has summed the cache, and the resume gives 1.5 for 4.5. Its twin's task calls `cells.area(1)` in place of
`cells.total()`, and is right. Each has only read a dict, which leaves no trace. To put the cache in fingerprints would run all the twin's
calls again. So a run that keeps results names each module whose cache this run or an earlier one has filled.

## A handle that is made anew

An object's pickle leaves out its SQLite connection. The wrong one has set an option in it, and the twin has only read that option.
No attribute shows the difference, and both change the connection's memory. Each wrong one gives 0 for 1.
Only a run with the old handle tells, so a rule that catches these keeps the twin's calls in one process.

| Form | Why no trial shows it |
| --- | --- |
| `untried` | The call runs twice with one handle, and does the same both times. |
| `script` | The script makes the handle anew. Its lines cannot run twice, and the old handle has ended. |
| `file` | The handle has a file open. A trial's files are thrown away, so a handle that was kept would point to the wrong one. |

## A dict that is reached by its address

In `address`, both scripts load one word from memory after their calls. The wrong one's is the size of a dict to which tasks
have added a `cached_property`: 0 for 1. The load calls nothing in the interpreter, and leaves no trace. The dict shares its page with
unrelated objects, so it cannot be protected. The only rule left is to wait after each call that has an unfilled property, which makes the twin serial.
