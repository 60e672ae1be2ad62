# Files that people type: hosts files and `cluster.json`

## The problem

0.2.0 read `host:2222` as 2,222 slots, and `Machines` on a first line as a machine. A damaged
`cluster.json` stopped `down`, so the members had to be killed by hand. `"heads": []`, a missing
certificate and a `TESSEL_HOME` that was a file gave errors that did not name the cause.

## Hosts files

`host:4` means slots to MPI and a port to everyone else, and the text cannot say which.

| Option | Why, or why not |
| --- | --- |
| Refuse every `host:N` | Breaks the files that schedulers write. |
| Read large numbers as ports | A guess, and `host:22` fits both. |
| Refuse a bare number that could be a port | Chosen: over 512, ending in 22, or 443. The cost is that a 22-core machine needs `slots=22`. By itself, this left `host:80` and `host:81` as slots. |
| Refuse every `host:N` from 22 up | Breaks `host:64`, the commonest line of all. |
| Ask the machine | Added: from 22 up, `host:N` is slots only if ssh gets in without that port and finds N cores. One that is out of reach passes if N is a count elsewhere, or a dead machine would stop `up`. `:80` is always refused, since 80 cores and port 80 are both common. It costs one more ssh call for each such machine. |

A one-word title looks exactly like a machine, and asking DNS does not help, since names may be ssh
aliases. So we skip only known headings, underlined first lines, `Some words:` and `[groups]`, and say
so. Any other one-word title is still taken for a machine, and ssh then fails on it by name. A row of
column names is skipped only in the order that we read (`host slots memory`): skipping `host port`
would have brought the first misreading back.

## `cluster.json`

`down` needs the machines' names, which only the settings have. Stopping just the local members would
leave an ssh cluster running. Salvaging names from broken JSON is guesswork. So `up` keeps a copy,
`started.json`, which also gives the error a fix to offer. `Cluster.save` does not write it, to spare
every embedded run a synced write.

We ran the parsers on machine-made variants of a sample: 11 of a hosts file, 45 of `cluster.json`.
The hosts file's all came out right already; none of them had a port or a title. `cluster.json`
refused `"8"` and `8.0` for a number, gave faults as byte offsets, and accepted an empty name or one
with a NUL.

**A wrong turn.** The first fix forbade unknown fields, to catch `etcd_qouta`, and held names to
ASCII. The variants read as expected fell from 24 to 16: a `remarks` field and accented names had
always worked. Now only a field that nearly matches a real one is an error, and only a name that
cannot name a file. Comments and trailing commas stay errors, with their line: the file is JSON, and
Tessel writes it.
