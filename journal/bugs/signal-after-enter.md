# A signal just after `__enter__`

Python 3.14 enters a `with` by an ordinary `CALL`, which looks for signals after a compiled function. The block's handler does not cover that
instruction. With a timer whose handler raises, the first of 5,000 signals left `unwatched` in force for good. On 3.11 none did.
`observer.paused` had the same gap, and on every version another at the start of its `__exit__`, so a resume repeated later changes.

| Option | Verdict |
| --- | --- |
| `try` and `finally` at each use | There are over 120. |
| Wrap the script's handlers, and put off their exceptions | `getsignal` would show it, and Tessel's waits must stay open to Ctrl-C. |
| **A Python `__enter__` that takes its step without a call** | Chosen. Neither an attribute's look-up nor a return looks for signals. |

The wrong guess was that those two were all. With 3,000 signals during a script's file operations, two of three runs on 3.14 hung on a plain
`threading.Lock`, and the third had kept an `RLock`. So on 3.14 the script's process gives both classes such an `__enter__`.
Two of three then still kept a `Condition`'s lock, since that leaves it in Python code. `system/conditions.py` does not.
