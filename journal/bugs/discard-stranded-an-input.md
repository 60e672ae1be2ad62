# A discard left a moved job's input as a dangling link

- **Showed:** A job's machine was lost while a task updated an input. Its folder went to another disk, and the job was discarded. A run there advised `--moved-from`, which found no job.
- **Cause:** The discard could not find the folder, so the log stayed, with the input in it. The discard leaves word for a later run, but that run looked only for a log of its own folder.
- **Fix:** A run whose flag names a folder that is gone, and a log whose job was discarded, brings that log over and gives it up. `--moved-from` still wants a job, which catches a mistyped folder.
- **Test:** `tests/resume/cases/discarded_copys_input_comes_back.sh`.
