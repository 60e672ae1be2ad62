# A result deep in a library's object stayed a future

**Found by** the author of the glance into libraries' objects.

**How it showed.** One result on the last of 5,000 edges gave a column of objects.

**Cause.** The glance ended after 4,096 steps or 12 levels, and assumed the rest. The search of nested iterators did so after
32, as in a `zip` of 41 lists. A future in a tuple was not looked for.

**Fix.** What the glance leaves is searched whole. Doing that at each call would make building a graph quadratic. So what has
been searched is remembered by address, until the script stores a future in a list or dict that showed none, or an object is
trapped. An iterator past the cap counts as giving futures.

**Test.** `results-deep-in-a-graph` and `results-in-the-last-of-many-iterators` in `tests/libraries/cases/tables.txt`.

**Cost.** Each store into a plain list or dict passes a hook. A loop that both fills a new container with a future and calls
a library on a large object searches that object each time.
