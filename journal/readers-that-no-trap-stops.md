# Readers that no trap can stop

Three readers saw an old value or a future, with status 0. In each case Tessel now finds the reader and waits more.

| Reader | Choice | What lost |
| --- | --- | --- |
| A compiled library that has kept an array's address, or owns its memory | A call that writes an array waits if any word of the library's variables or blocks points into it. The words are listed again only after the script has run the library's code. In a prototype the search took 0.03 ms for a tiny library. | Searching before each use of the library, as first planned: the array may by then be half of several pending writes, and the wait at the call already exists for other pointers. Waiting for every array that was ever passed to a library: nearly all are only filled. |
| A daemon with a session, directory and environment of its own | The script's programs inherit a random `RLIMIT_LOCKS`, which Linux has ignored since 2.4.25. Among 1,339 processes a prototype found just the daemon, in 10 ms. | The test by directory and environment, which `env -i -C /` defeats. It is deleted. |
| Code with no gate: a prompt's loop, or a test module | The call waits and gives its value, with a notice. `tessel.map` stays parallel there. | A notice alone, as before: `result is None` was false. |

A loop of calls at a prompt or in a test is now serial. Nothing else costs time unless the script has loaded a library of its own or
started a program. For installed libraries, see `kept-addresses.md`.
