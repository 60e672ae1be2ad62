# What a file keeps besides its bytes

**Problem.** Five short scripts still went wrong once tasks saw the script's paths. Each relied on
something that a version, which is only bytes, did not have.

| Lost | Options | Choice |
| --- | --- | --- |
| Holes: a sparse file of 200 MB came back dense | Record the holes, or make them from the bytes | From the bytes. File systems report holes differently, and a task that runs again must give the same version. Looking for zeros costs 19.8 ms against 18.9 ms for 64 MiB of noise. Packs and transfers still carry the zeros. |
| Hard links that a task makes in its folder | In the stamps, or in the index | The index, since the script's snapshots have no stamps. Only a tree with such links has format 2, so no other fingerprint changes. |
| A write that the script's open reader should see | Refuse, or write in place | A descriptor is one more name for a file, so it takes the hard links' way: the call waits, and the worker tells a rewrite from a replacement. |
| The order of one task's files, for `ls -t` | Always keep it, or when a command seems to ask | When it seems to. Equal times depend on a clock's ticks, so a task that ran again would stop the job. This is a guess from the text, and misses a compiled program that sorts by time. |
| The log of a task that raises | | It was stored, and published only if the script caught the exception. In a loop, the next call had also freed it, so the master now keeps a failed task's outputs until the run ends. |

A link between two *separate* arguments is still lost. Running such tasks in the script would be
exact, but a resumed run would then make the link again, and fail.

## Programs that outlive their task

After `gzip out &`, the child wrote into the worker's private tree when the task was over. That was
lost, or passed for the next task's write.

An error at the write needs a way to fail a task that is already done. An error for any survivor would
refuse a cached pool, or the browser that a plotting library keeps. So the task waits up to 5 s for
survivors, and what they write is its own. That is one of the line-by-line outcomes. One that still has
a file of the task's open is then an error, and any other gets a notice. A process that shares a pipe
or socket with the worker is a helper, and is not waited for.

Orphans must be found without reading all of `/proc`. I first meant the worker to adopt them. But they
would stay zombies until the task ended, and `while kill -0 $pid` would never finish. The template
adopts them instead: it reaps at once, and their process group says whose they are. A task that
started nothing pays 3 µs, and one under 0.2 ms nothing.
