# Four assumptions about etcd, NFS and Lustre that did not hold

They were found by reading the sources. No real NFS or Lustre was used: the tests preload a stand-in for their system calls.

## etcd releases that lose writes

Heads always stop etcd with SIGKILL. By its changelogs, 3.5.0 to 3.5.2 can then lack committed writes, 3.5.5 and earlier can differ
after a kill during a defragmentation, and 3.4.7 and earlier can corrupt their data. etcd recommends 3.4.22 and 3.5.6.

Refusing all below 3.4.22 was the plan, but conda-forge, the one package for an account that is not root, ends at 3.4.16. The loss that
the changelog lists between the two is in a cluster of one member, fixed in 3.4.21. So 3.4.14 is accepted, and only a start alone needs 3.4.21.

## `recover --from`

`--force-new-cluster` could ruin a member whose database is ahead of its log, until 3.5.36, 3.6.17 and 3.7.4. Refusing those releases
would refuse nearly all of them. A copy covers unknown faults too. It is put back whenever the member has stopped without ever having had a
majority: nothing was confirmed then, and a second try must not copy a ruined disk over the good one. The test's etcd is a wrapper that
ruins its disk. The real fault was not reproduced.

## Who has a file open

NFS refuses a lease unless it holds a delegation, and that was taken for "nobody", so a colleague program's later lines went to a
replaced file. Writing every NFS file in place would end "each file appears whole". Where there is no lease, `/proc` is now searched
instead. It shows only the account's own processes, and another account's file is written in place anyway.

## Lists and stripes

NFSv4 lists and Lustre's stripes are given as a file is made, and outputs are made elsewhere and renamed. Setting them afterwards would
mean redoing the server's inheritance, and stripes cannot change. So folders that pass on different things get different staging folders,
and a file that was made under other settings is copied in its own folder. Under an inherited NFSv4 list it always is, since staging
sets the mode, and a server may drop the list for that. **The cost** is a second write of such outputs.
