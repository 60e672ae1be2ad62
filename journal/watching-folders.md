# Large folders are watched, not walked

**Problem.** Each call that took a `ReadDir` had the script `stat` every file in it, and the worker did so twice. With
a Zarr store of 2,000 chunks a call cost the script 14 ms, and with 20,000 it cost 227 ms.

## Options

| Option | Why not |
| --- | --- |
| Trust a folder for a time | The script's own next line may change it |
| The script's audit events | They miss open descriptors, children and much compiled code |
| In workers, the view's table | It misses what bypasses libc, needs more C, and does nothing for the script |
| **inotify, with walks to back it** | It hears nothing from other machines, and a user has only so many watches |

`values/census.py` serves both sides. Opens are watched too, since a write through a mapping raises no event. Without a
watch, or after an overflow, it walks as before.

## In the script

A folder of 256 items is watched once two calls have found it the same. It is still walked:

- at any event, after `os.link`, and after the start of a program;
- when 20 times a walk's length has passed, so walks take at most a twentieth of the script's time;
- at a barrier and at the end;
- unless it is on a local block device, after any pause of 50 ms between calls.

If a walk finds a change that was not heard, and that is older than the last call which went without one, the run stops.
For a file server's clock, 2 s are allowed. So a script that keeps calling tasks on a folder while another machine
writes to it can now stop, where it used to race. None of this has been run on NFS or Lustre.

## Figures

`python -m bench large-input-directory`, on two slots of a loaded machine:

| Files | The script's ms a call | ms a task in all |
| --- | --- | --- |
| 2,000 | 0.11 | 0.24 |
| 20,000 | 0.11 | 0.34 |

The first calls still read the folder, and each worker unpacks it once. A folder with hard links, or with a pending
path inside it, is walked for each call.
