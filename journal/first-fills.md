# An entry is made once, whichever process makes it

## The problem

Each process fills its own caches and cached properties. Five scripts showed that to give another answer, with status 0. In each, a fixed
count or a word in the source had decided what was followed.

| What went wrong | The rule now |
| --- | --- |
| Past 32 entries, what a helper printed was repeated | A worker tells of every fill, and takes that back if the fill printed nothing. |
| The script's entries stayed behind, but for eight small ones and 256 of a recursion's | A call brings the entries of the objects that it has, and all whose keys compare by value. |
| Rows added to a cached connection stayed in one worker | A change in the public attributes of what cannot travel stops the job. The next run keeps those tasks in the script. |
| A property was made anew from a changed object | Tickets say what each fill made. One that differs from the first stops the job, and the next run keeps those tasks in the script. |
| A change to a property of a result was lost | An object in a result is named by its version and its number there, so the change is residue. |

## Options that were dropped

None of these was built or measured.

| Option | Why not |
| --- | --- |
| Send all entries with each call | A cached method has one for each member, so each call would carry the whole ensemble. Choosing them costs such calls a second encoding. |
| Refuse whenever two fills of a property differ, even after a deletion | Scripts that change an object and then pop the property are right, and more common than those that rely on the old value. So the gate now tells of `__dict__`, `vars` and `del`, and the script first gets what tasks have filled. |
| Make each first value residue | Every ensemble with a property would need trials, and tickets would hold whole grids. A value goes in a ticket only up to 64 KiB, and 1 MiB for each worker. |
| Refuse a change to a result's property | One property that holds an object with another counts as changed by a mere read. |
| Run a call twice in one worker, to try a connection | It passes for calls that only insert, and says nothing of a later one that counts. |

An object or a large value that differs between two fills from one object, as by a random id, is not compared.

## Giving the first value was wrong

At first, a fill that differed was replaced by the first value, if that was small. But a library or a reading task can empty a property
unseen, and then the later value is the right one. Such a script was right on 0.3.2, and now gave the old value with status 0. The two
fills look the same in both cases, so both now stop. Four test scripts that giving had made right need a second run.

Stopping without exception also stopped an ensemble whose work array came from `np.empty`. Filling that twice, to show that it varies,
still stopped 5 runs of 10. So a call still gets the first value if both are arrays of one shape and type, and tasks change that property.

An unseen emptying is still wrong for such an array, for `vars`, and for what the next fill prints: see `property_emptied_unseen`.

## What it costs

The script tells of each of its own fills once a task has reached the cache. 100,000 fills took 2.4 s there, and 1.0 s in a task (one run,
on a busy machine). Each call that fills a property now has residue in its ticket. `vars` of an object with an unfilled property waits for
the calls that have it.

200 tasks of 50 ms that each fill a property, on 4 slots, as a share of ideal speed: 0.3.2 and then this, three times in turn. The machine
was busy, and the new figures include all other changes since 0.3.2.

| Tasks | 0.3.2 | Now |
| --- | --- | --- |
| Independent, with a global's property | 91, 93, 87 | 85, 82, 78 |
| Eight chains, with a result's property too | 80, 87, 80 | 74, 76, 69 |
