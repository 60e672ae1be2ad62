# A returned exception still has no traceback

`returned_exception_loses_traceback` shows it. The attempt put each frame's file, function and line into an exception's stored form, and
built frames from those. The entry then passed. But a traceback became part of the value:

- A task that raises and catches an exception that it was given was refused, for changing a read argument.
- A call that gets an exception ran again on resume, after a new comment above it.

Both are worse than the bug, so it was taken back. Two others were only thought through. Frames in outputs alone would still make a
result's bytes depend on line numbers, and a result that is made again is compared by its bytes. Running such a line in the script would
make an ensemble serial for following the manual. A fix needs a way for frames to travel beside a value, and not in it.
