# A kept standard output followed a redirection

**Found by** a model-run tester (`kept_stdout_follows_redirection`).

**How it showed.** Under `redirect_stdout`, a task's prints to the original stream were redirected too.

**Cause.** A worker had one object for both streams.

**Fix.** Whether the script is redirected is part of a call's state, and the worker then has two streams.

**Cost.** Calls of an older job that are made under a redirection, or hold `sys.stdout`, run again once.

**Test.** `side_effects/a-kept-stdout-passes-a-redirection`.
