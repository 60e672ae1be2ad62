# Three tests that failed by chance

## `cp -a` of a stopped job's folder

`strace` showed the undo log's watcher at work for about 0.1 s after the script's exit: it removes scratch files, writes the seal and shrinks the log.
It must wait for that exit, since only then can no process change a file. The script cannot wait for it in turn, so the witness of `intercept/witness.c`
holds the exit status back, as it did for finished jobs. It gives up after 2 s if the script's programs live on, and after 20 s in any case.
To seal in the script's last act was rejected: other threads, and streams that are flushed later, could still write.
A killed run, or one that may not be traced, returns at once as before.

## A trial of HDF5 and netCDF files

The first guess was the files' times in whole seconds. It was wrong: one output's checksum took just two values, over many runs and seconds, and
the file's bytes were always the same. A checksum covers the order of a call's writes, which is read from the files' times, and two writes share
a tick by chance. If the trial differed and three further runs agreed with the first, the run started again: 3 times in 18.

A trial now follows the first attempt's order, as a remake does. So hidden state that changes only that order, and no byte and no time that the call
sets, is no longer noticed. The extra run for calls with threads had worked round the same cause, and is gone.

## A job that finished where the stores should be full

The guess was that a version never got stored. A trace of the master showed instead that a later task was an overdraft (`core/overdrafts.py`),
held for up to 0.1 s, and rightly given up when a write failed. The test had taken stored bytes for done tasks. With the hold drawn out to 3 s
it failed ten times of ten, and it passes ten of ten now that it waits for the tasks.
