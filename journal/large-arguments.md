# Large arguments that do not change

## Problem

Each call encodes its arguments and the mutable globals that it reaches, so that no change is missed.
The worker decodes them, and encodes them before and after the task to catch a write. A dataset with
1,980 `cftime` dates cost the script 160 ms a call, and a global dict of 5,000 tuples 1.8 ms, or 4.4 ms
with the worker. Profiles showed the dates being reduced in Python twice for each call: for the call,
and for the outline of their array.

All figures are from a 32-core machine under a load of 30 to 40. The script's are CPU time of its
thread, and vary by half from run to run.

## Decision

A *table* is a list, dict or tuple of 64 or more items that cannot change: atoms, tuples, NumPy
numbers, naive dates, and `cftime` dates inside a frame or dataset. Its key is the existing compiled
digest of its items, taken anew at each use. So nothing has to notice a write. The digest has 64 bits,
as have the checksums by which blobs were already known. The tree holds a token, and the table's bytes
are spliced in afterwards, so fingerprints are as they were. A worker keeps the decoded items, and
gives each task its own container. Both sides wait for a second sighting, since most values come once.

| Case | Script, before | After | With the workers, before | After |
| --- | --- | --- | --- | --- |
| Dataset with 1,980 dates | 160 ms | 2.1 ms | 170 ms | 3.2 to 4.5 ms |
| The same, through `put` | 12 µs | 12 µs | 5.2 ms, on a quieter machine | 0.75 ms |
| Global dict of 5,000 tuples | 1.8 ms | 0.33 ms | 4.4 ms | 1.2 ms |

The worker's side alone took the dict from 4.4 to 1.8 ms.

## One walk for a frame or dataset

Such an object was reduced in Python twice for each call: to encode it, and for its outline. Now a checksum
of its node and its blocks, which the call has anyway, vouches for the last outline. That rests on no knowledge
of the library: if the checksum is the same, so is the copy that the task gets. A node that names an
earlier argument or an input does not hold all of the object, and gets no checksum.

| `library-arguments`, µs | Before | After | Pickling and hashing it |
| --- | --- | --- | --- |
| Dataset of 4.7 MB | 1,400 to 2,100 | 730 | 290 |
| Frame of 10,000 rows with text | 1,600 to 2,000 | 680 | 900 |
| Dataset with 1,980 dates | 2,100 to 4,000 | 1,250 | 4,900 |
| 1,000 small dicts, unaffected | 520 | 370 | 190 |

The two columns are from different sittings and loads, as the last row shows.

## Options that lost

| Option | Why not |
| --- | --- |
| Remembering a container by identity, under a guard | It must keep the container and all that is in it alive. Reference counts decide which objects a call lists and whether it waits, so fingerprints would change. Dict versions also end with Python 3.13 |
| A digest of all that the collector shows of a dataset, in place of the remaining walk | Not built. Compiled classes hide fields from it, and the call still needs each inner array's number |
| Page guards in place of hashing a dataset's arrays | Not built. It would save a third, but a write that a guard missed would reach a task as old data |
| A shorter encoding of dates | It changes the fingerprints of stored jobs |
| Tables of mutable items, such as a list of 1,000 dicts | Not built. Each needs its number and its sample anyway, and the call costs 0.5 ms |
| Hiding dates in plain lists too | A result that is one of them would stop being that very object |
| `bytes.replace` for each token | It searches the chunks already put in: 0.4 ms each. One regular expression searches only the small tree |

## Wrong guesses

- `cftime` dates looked immutable. They cache their day of the week and of the year, and both show in
  their bytes. A table compares them at each use, which is much of what is left.
- The first build gained nothing on dates in a real script, though its tests passed. The outline of
  the array met the table outside its dataset, found that it did not fit, and evicted it.
- The digest took text by its hash, which is of its bytes: `"ab"` and `"\u6261"` were one. The length now counts.

## Not solved

- A small dataset still costs some dozens of reductions in Python, 2.5 times its hash in all.
- A tuple that occurs many times is written out each time, so 21 tuples that each hold the last one twice
  take seconds. Tuples have no numbers, so a cure needs a new kind of node, and a memo in the digest too.
  Numbering a tuple at its second sight needs neither, but a decoded copy would be numbered otherwise, and tags rest on that.
- A `ReadDir` of 2,000 files costs 16 ms a call, for one `lstat` of each. Only the kernel's notifications
  could replace that, and they miss other machines' writes.
- A file that the script has looked for is published with its own syncs. Batching needs publication in
  two phases: stage and journal all, sync once, then rename.
- Undeclared writes let members fill separate chunks of one Zarr store at once: ten of 1 s took 2.2 s, where
  `ReadWriteDir` takes 11.6. The script must call `tessel.barrier()` before it opens the store, or the run stops.
