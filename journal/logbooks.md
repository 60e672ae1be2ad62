# Logbooks: failed calls, cost and provenance after the job

## The problem

A new user with an ensemble on Slurm could not answer the next morning's questions. A run prints only the failure that ends it. Its ledger
goes when it finishes, and its heads go with the allocation, so `tessel jobs` could only say that no head answered.

## Where to keep it

| Option | Verdict |
| --- | --- |
| In the ledger | It needs a head, counts against etcd's quota, and holds fingerprints but no arguments. Not built. |
| Beside the outputs | A run must leave the files that plain Python does. Not built. |
| In the cluster's directory | Admitted accounts cannot write there, and it would need rights of its own. Not built. |
| In the account's `TESSEL_HOME` | Chosen. The file system keeps accounts apart. The cluster's owner gets no totals for them, and a run with another home is missing, which `cost` says. |

## Who writes it

The script was the first idea, since it decodes reports already. But it hears of failures only in program order, and of none after the one
that ends it. The master hears at once, and has every call's bytes in its graph's columns. So it copies those in blocks, a thread compresses
them, and only the command that a user types decodes any, as trees, with none of the user's code run.

A model's log is a file, and only the first failure leaves its files. Fetching a failed call's outputs could mean gigabytes, so its worker
puts the ends of its newest text files in its report. Standard error is one pipe for a node's workers, and cannot be given to a call.

An attempt that is cut off reports no time. The time since it was sent would charge queued units too, so the master samples which units
have their turn on each node. That is an estimate, and includes fetching inputs and starting a worker.

A published file is checked by its checksum, which is known for free. Other paths go by their times.

## What it costs

On two cores of a machine with a load of 130 to 170 on 32, so single runs vary by a third. These are CPU seconds of all processes, for
`n + 1` tasks on an embedded cluster of two slots, before and after in turn.

| Calls | Before | After |
| --- | --- | --- |
| 1 | 6.2 (no bytecode yet), 3.3, 3.3 | 3.7, 3.3, 3.1 |
| 100,000 | 15.1, 12.5, 10.6 | 13.8, 12.7, 10.1 |
| 100,000, wall | 21.3, 20.0, 15.2 | 24.5, 18.1, 14.3 |

The difference is below that noise. The script and master together take 1 to 4 MB more.

No whole job of 3 million calls was run. A graph of that many, each with an input, an integer and a random float, took 0.13 s of the master's loop and
1.24 s of its thread to record: 0.46 µs and 17 bytes a call, or 52 MB. Finding one chain of 3,000 in it took 0.4 s, and each call that
belongs to an answer takes 5 µs. Calls with large inline arguments that all differ reach the limit of 256 MB far sooner.
