# One process for each account

**Problem.** Whoever had a cluster's key ran tasks as the account that started the nodes, and could read, cancel or discard any job.
A script with two accounts showed a guest's task reading the owner's private file. Sharing meant handing out a login.

## Where the boundary goes

| Option | Result |
| --- | --- |
| A root node that starts only the *workers* as the submitter | Not built. Reading the node showed about ten places where it acts on a worker's or a master's word: it renames a part's path, links held outputs, copies loans, unpacks at a given path, reads a spool, tails and moves a task's files, and kills the process ids that a template names. Workers also link, truncate and `chmod` the store's files, so they must own those. Each place would need a check that is safe against swapped links, and so would each later feature. |
| The same, with `setfsuid` around each use | Not built. It holds for one thread, and the store has six pools of them, and carriers. One missed call is a hole. |
| A whole cluster for each account | No shared cores, which is the point. |
| A *branch* for each account on each node | Chosen. It is the unchanged node code, run as the account. Root passes it sockets before TLS, and hears six small messages from it, about cores and totals. |

## Credentials

| Option | Result |
| --- | --- |
| Certificates signed by the cluster's authority | Its key is not kept, so no cluster of 0.3.2 could admit anyone. And etcd trusts that authority: an account could have read all records. |
| One second authority for all accounts | Each account's master and branches would have to check names, and root would have to end TLS before it knew where a connection goes. |
| A self-signed certificate for each account, named by 17 bytes in the clear | Chosen. An account's processes trust only their own, so no code compares names. |

The heads keep the certificates in their records, so three heads and copied directories need no second channel. A site's etcd may
have other readers, so the account's key for the usual proof is not stored: it is an HMAC of the account under the cluster's key.

Revoking replaces the credential with one that nobody is given. Deleting it would have left stopped jobs with no caretaker, and their
data with nobody to erase it. The account's tag is in its jobs' ids, so a head checks a question with no read, also for jobs whose records are lost.

## Wrong guesses, and what review found

- That an account could harm only its own ledger. A `Fold` that overlaps another, or a read from a negative position, leaves what a head takes for
  corruption, and that head drops out for everyone.
- That a branch may end when its node is silent. A pause of six seconds would then cost running tasks. It blocks instead, and so is silent too.
- That all in a cluster's directory is private. A key with mode 644 was accepted inside a folder of mode 700, which now has to become 711.
- That root's own clean-up was safe. Its second pass went by names, through folders that now belong to others.
- That a bad frame is always a `DecodeError`. Deep nesting raises `RecursionError`, which would have ended the node.

## Cost

The machine had a load of over 100 on 32 cores. One cluster with TLS, two nodes of two slots, the owner and an account in turn:

| | Owner | Account |
| --- | --- | --- |
| One call and its sync, ms | 13.8, 13.7, 12.5 | 15.6, 12.7, 18.3 |
| 50,000 empty calls, a second | 22,900, 23,800, 23,700 | 23,900, 43,200, 17,100 |

Each of an account's units waits for one more local round trip, for its cores. A branch has 39 MB resident, 25 MB of it its own share, so
thirty take 750 MB on each node while all have jobs. One ends after a minute with none.

Thirty accounts, half with NumPy 2.2.6 and half with 2.4.6, ran at once on four nodes of a cluster that 0.3.2 had made. In one run a node
was killed, a third of another's branches were killed, and a node was paused. In a second, the head was killed twice as well. All 60 jobs
printed what `--sequential` does.
