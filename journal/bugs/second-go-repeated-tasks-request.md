# A second go repeated tasks' requests

**Found by** a model-run tester (`second_go_repeats_tasks_request`).

**How it showed.** An analysis of a stopped run's files was run twice, and its tasks sent their requests to a server both times.

**Cause.** Only the script's own connections counted as outside effects.

**Fix.** `intercept/effects.c` is the one definition, for the script and for tasks, running ones too. It includes Unix sockets,
datagrams and named pipes.

**Cost.** Such an analysis asks for `--keep`. So does one whose command has inherited a pipe, or that has lost a node.

**Test.** `tests/resume/cases/second_go_repeats_tasks_request.sh`, and `test_an_outside_effect_is_not_repeated`.
