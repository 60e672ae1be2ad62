# A result that cannot be made again is lost with both of its disks (a limit)

**Found by** a model-run review of the promises.

**It shows as** a job that stops, and needs `--fresh`, after the two disks that hold a new, random result are both lost.

**Why there is no fix.** A task is done once it is on two nodes, and the script then sees its result. No process that survives holds
those bytes: the master's copy goes with the script, and the task gives others. Waiting for k copies only moves the loss to k disks. It
would also stall a cluster of two nodes, and add half to every write. The resume cannot go on with a new value, since the script has printed the old one.

What can be done is: a third copy after two minutes, or by a caretaker once the job has stopped; remaking repeatable results; and stopping rather than answering wrongly.

**Test.** `tests/open_bugs/scripts/both_copies_lost.sh`, expected to fail.
