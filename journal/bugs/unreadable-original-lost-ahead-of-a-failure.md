# A file that could not be read was destroyed ahead of a failing call

- **Found by** a reading of the code.
- **Showed** as an empty file that line by line is untouched. No later original was kept either.
- **Cause.** The undo log gives up when it cannot copy an original, and the script went on running ahead.
- **Fix.** The script waits for all earlier calls before it changes such a file, and before every change once the log has given
  up. After a failure it does not make the change.
- **Cost.** The rest of such a run waits at each change of a file.
- **Test.** `tests/files/test_protection.py`.
- **Left.** A program that the script starts can still do so first. That falls under the limit that lines after a failing call may
  have run.
