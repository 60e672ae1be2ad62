# What real sites do to `tessel up`

Reading Slurm's, OpenSSH's and etcd's manuals against the launchers turned up assumptions that our
tests shared. Where a row gives a figure for "without", that one fix was taken out again to see it.

| Assumption | Choice | Evidence |
| --- | --- | --- |
| New machines mean a new job id; `SLURM_JOB_NODELIST` is current | Ask `squeue` for the job's machines at each `up` and `down`, and always place members again. Running ones stay. | Slurm 22.05: a job was requeued from c1, c2 to c2, c3, skipped its 15 done tasks, lost c3, and ran `up` and `down`. |
| `--whole` takes every core | Drop the variables that stand for `--cpus-per-task`. Passing a count instead would be wrong on unequal machines. | Without: 1 core of 2. 22.05 reads `SRUN_CPUS_PER_TASK`; the other two names are untested. |
| Node names resolve | Store each `NodeAddr` in the settings: one `scontrol` call, not one for each member. | The tests' machines were named by address, which hid this. They are now c1 to c3. |
| 32 ssh connections at once get in | Retry, with random pauses, only those dropped before the greeting. A cap of 10 would slow every site, and still fail on a shared jump host. | Through a jump host with `MaxStartups 4`, without: 4 of 8 fail. With: none. |
| Heads dial from their certified address | Turn off etcd's check of a peer's source address. The authority signs one certificate, so the check adds nothing. Certifying every address cannot mend existing clusters, as the authority's key is not kept. | Without: no majority. The tests dialled from 127.0.0.1, which is always certified. |
| A site's etcd takes a certificate | `--etcd-login`. A call is repeated only if it was refused for its token, since any other may have landed. | A script ran on etcd 3.4.23 with users on, after its head's token was revoked. |
| `flock` on a folder excludes other machines | Lock a file in it. | Simulated only. Made before the format check, the file broke the rule that a folder of another format is left alone. |

By reading or with stand-ins only: etcd 3.6.0 to 3.6.3 are refused, 3.4 is told to run on ARM, the 3.6
name of the option above, memory before Linux 5.3, and the cap on mappings, a quarter of Linux's 65,530.
No etcd later than 3.4.23 and no Slurm earlier than 22.05 was run.

On Python 3.13, a script ran against etcd 3.4.16 with client certificates from a plain `openssl req -x509`
authority. A wrong password or authority made `up` wait its whole two minutes; it now stops after 4 s.

## Without locks

With `flock` made to fail under one folder, a run that changed files there stopped. We had thought that
carrying on would let two runs change one file. But every step also holds the lease in `TESSEL_HOME`, so a
later run that can reach that home has waited for the step anyway. Only one that cannot is left, and it
stops and names the lease to delete. A marker file for each step would narrow that to runs killed in a step,
at two more calls to Lustre's metadata server a step; it was not built. The cluster's directory keeps
its need for locks: they are how a member is known to be running. `localflock` cannot be seen from one machine.

## Without holes

20 states of 80 kB, with a sync after each of 75 steps, and `fallocate` made to refuse holes:

| | On disk at the end |
| --- | --- |
| With holes | 9 MB |
| Without, 0.2.0 | 240 MB |
| Without, copying mostly dead logs | 12 MB |

Starting new packs often would not help, since one long-lived state pins its pack. A file for each extent
needs a sync each, and a new format. The copy keeps every offset, so no name changes and the master hears
nothing. It relies on gaps in files, which these file systems do have.

## Quotas

`statvfs` ignores a user's quota, so nodes kept no reserve.

| Option | Why, or why not |
| --- | --- |
| Ask: `quotactl`, `rquotad`, `lfs quota`, `mmlsquota` | One for each file system, times user, group and project. We could test none. |
| Learn the limit from the first `EDQUOT` | By then the oldest task has no room, and a limit learnt while others held the space would stay too small. |
| Allocate the reserve, and try each second for a little more | Chosen. It never refuses a write, so a wrong guess only slows. A try takes 0.2 to 0.9 ms on ext4, and 5 ms to grow to 4 GiB. It needs `fallocate`. |

The test machine's kernel has no quota formats, so three nodes shared a 146 MB ext4 image whose `statvfs` was
made to report 1 TB. 200 outputs of 2 MB waited for a slow first reader. Without the reserve the job stopped
with full disks; with it, the job gave the right sum in 34 s. Real quotas on NFS and Lustre can lag, and can
surface in `fsync`, which ends a node; that is untested.

That experiment also found that `--cluster ../name` made workers take their own packs for undeclared input,
because the folder was exempted as it was spelt.
