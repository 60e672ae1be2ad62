# Going back to a call

When a task's failure ends the run, the script's later changes go back. Reading the first version showed four ways in which the
files were still not those of the line-by-line run. Each now has a case in `tests/files/test_changes_after_a_failed_call.py`.

## Files that are open at the call

They stayed as they were, since text from before the call may reach the disk after it.

| Option | Verdict |
| --- | --- |
| Make calls wait while a file is open | Exact, but `with open("log", "w")` around an ensemble would make it serial. |
| Flush at each call | A task that reads the file would find text that line by line is still in the buffer. |
| Split each flush at the calls, in a hook on the raw file | Python code in every flush, where Ctrl-C doubles bytes: see `bugs/interrupted-write-made-twice.md`. |
| **Read the buffers at each call, and write that text after the undo** | Chosen. It changes nothing. It needs 60 lines of C that know two of CPython's structures. |

That is exact only if nothing would write between the exception and the closing. So a file goes back if its own `with` is around the
call with no Python clean-up inside it, or if it is a text file and the call has no Python clean-up around it at all. A file that
was opened after the call goes back whatever library had it, along with the flush that the exception causes.

The rest stay whole, and a notice names them. A `gzip` or netCDF file that is open at the call is ended from its library's memory,
which holds the later lines' work, and cutting it would leave a broken file. That is the stated limit that lines after a failing call
may have run. Only a fork at each call could take a library's memory back.

## Clean-up

The source was parsed for `finally`, and any change inside one stayed for every earlier call. So a `try` that began after the
failed call kept its changes, and each later turn of a loop added its row. Now the exception table of the running code says which
blocks are around each call, and a clean-up's changes stay only for the calls that its block was around. An append that stays is
undone with the rest and made again, so it no longer keeps the rows before it. Any other change that stays keeps what it rests on, with the notice.

At first a block's end was seen only when it changed a file or a call was made outside it. So if one turn's `finally` changed nothing and
the next one's did, that change stayed for both turns' calls.

| Option | Verdict |
| --- | --- |
| The clean-up waits for earlier calls | Learns that one has failed, but not in which turn it was made. |
| Each call inside a block waits | `with TemporaryDirectory()` around each member would make an ensemble serial. |
| Keep a reference to each frame | Its variables would outlive the function, and one frame has many turns. |
| **A hook before each block of the user's** | Chosen. It also says when a generator entered its block. |

A library's code has no hooks. There a call waits if its block lies in a loop, and an idle `f_trace` tells a frame from the next at its
address. A library's *generator* is not on the stack at the call, so what its clean-up changes stays, and the notice names it.

Files that are open at `import tessel` are taken over at the first call, and then follow the same rules as any other.

On Python 3.14 a `with` keeps its `__exit__` unbound, so no file was known to be closed first, and each was only named. Four old cases showed that
as soon as they ran there.

## A second link

A removed file is kept by a link in each of the two logs. Copying one of them would cost the file's size. Instead the first log gets a
record that its item has moved back to the path, and the link goes.

## Cost

Microseconds of the script's thread for each of 30,000 calls, old and new in turn, at a load of 60 on 32 cores.

| | Before | After |
| --- | --- | --- |
| No file is open | 10.2, 10.6, 11.9 | 11.5, 10.2, 12.3 |
| Inside `with open(...)` | 9.8, 15.9, 14.1 | 27.5, 31.2, 28.2 |
| With a row written for each | 13.9, 17.3, 17.3 | 30.0, 38.9, 28.7 |

A `with` of the script's took 0.20, 0.15 and 0.14 µs with no hook, and 0.59, 0.56 and 0.70 with it, in turn on a busy machine.

## Wrong guess

That doubled text was all that Ctrl-C could do to a write. Raising at each of a flush's points showed worse at the 105th: a signal
at the start of `unwatched.__exit__` left the script's files unwatched for good. That count is now kept in C.
