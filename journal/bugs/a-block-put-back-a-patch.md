# A library's block put back a value of the script's

A script assigned `library.LEVEL = 42`, and later had `with library.level(51):` around some calls. Two calls from before both lines saw 51, with status 0.
They had waited, and then ran in a worker that had been through the block.

A worker enters a block under the script's assignments, and undoes those at once. So the block's exit, which puts back what it found, wrote
an assigned value into the bare library. Later calls had the assignment, which hid that.

My first mend undid the same assignments again after the exit. A generator of nested blocks and assignments then found two more:

- An assigned table travels as a copy. The block changed that, and its exit then changed the library's own. The exit now runs under the entry's assignments.
- The script keeps what the library had at a place, and sends nothing while the place holds that. If its first assignment was inside a block, it kept the block's value.
  A place that is assigned inside a block is now always sent.

Ending the worker after each such block would have been simpler, but costs a worker for each turn of a loop with a `with`.

The cases are the last three of `tests/ambient/installed/steps.txt` that use `planet.fog`. The second needs its calls to run out of order, which only a sleep brings about, so it may pass by luck.
