# Where the time goes: terabytes, and the main job with run-ahead on

## The questions, written before the runs

1. Does a study that makes 2 TB of 13 MB fields keep up, through deaths, and is its answer right? Its logs must lie cold on disks of their own, and cross real links. 58 machines, as before.
2. With fewer states stored and the sum's end shortened, does column B of [the baseline](0-baseline.md) reach 80%, and send half of what it makes? 100 machines.
3. Run-ahead is now on by default. Does column C still finish, and does it reach 90%? Do thirty jobs still share the slots? As many machines as can be had.
