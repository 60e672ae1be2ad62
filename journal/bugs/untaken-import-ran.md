# A module ran though the task never imported it

**Found by** a model-run tester.

**How it showed.** `if planet == "mars": import mars` changed the gravity of every member.

**Cause.** The script imports each of the user's modules that a task's code imports, so as to send it.

**Fix.** A module whose top level changes another of the user's is left out, unless the import comes before any jump. A task
that gets to it is `Unfit`. Doing that for every module with any statement would make an ensemble serial whose optional plots
choose a backend. So the rest is open: `module_is_imported_too_early`.

**Test.** `untaken-import-changes-nothing` in `tests/values/cases/unnamed.txt`.

**Cost.** A line whose task does import such a module runs in the script.

The test of the text has since been [replaced](taken-import-made-calls-serial.md).
