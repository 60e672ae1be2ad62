# A library's kept socket made calls run again

`libraries-keep-their-temporary-folders-and-sockets` failed once in CI. A call that used `multiprocessing`'s fork server ran again,
its worker was replaced, and the run stopped because the server had been lost with it.

`KeptFolders` excuses a call's reads of a socket that its worker keeps. `Undeclared.take` left those out of the call's report, but still
gave them to `READ_ONCE`, which charged the worker's later calls with a file that a library "had read before it changed". The reruns
were common and harmless, so no test saw them. Only the stop was rare.

The excused reads are now dropped for both. `test_a_librarys_kept_socket_makes_no_call_run_again` fails on any rerun. Side by side
on a busy machine it failed 8 of 10 runs before, and none of 10 after. The stop itself was not reproduced. It costs nothing.
