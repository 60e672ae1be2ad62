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
| `growing` | 8 MiB more before each of 24 calls of 50 ms. | 23.5, 12.0 | Took 65 s to submit 1.2 s of tasks, and 11 s with the rule. One run each, on a very busy machine. |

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
