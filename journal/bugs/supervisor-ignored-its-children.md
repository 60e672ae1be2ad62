# The embedded cluster's supervisor could not wait for its members

**Found by** a developer, who ran `env --ignore-signal=CHLD tessel run`.

**It showed as** a `ChildProcessError` traceback at the run's end. A member that died would have ended the supervisor too.

**Cause.** It inherited the ignored `SIGCHLD`, so the kernel reaped its children.

**Fix.** The module that launchers run restores the default.

**Test.** `test_it_waits_for_its_members_though_the_script_ignores_children`.
