# Going again after a refusal

**Problem.** A script that seeds NumPy once was refused, and dozens of others had to be started twice. All are right under `--sequential`.
Each earlier remedy kept one such case parallel, and brought bugs of its own.

**Decision.** A refusal of a correct script is an `Unfit`, which names sites. The run is left as for any stop, and `execve` starts it
again as a resume, with those sites' calls in the script. Taking the calls back in the same process was not tried: the script may have
read the wrong state, and cannot be rewound. About 190 of the 270 refused cases in the tests' tables now give the oracle's result.

| Question | Options | Choice |
| --- | --- | --- |
| Which errors | A prototype matched messages' text. | A class. Wrong declarations stay `TaskMisuse`, and stop. |
| A running task's request | The prototype heard of it only with the task's outcome, and repeated it. Waiting for running tasks can take hours. | The hook removes a file before the effect. The node makes a second file, which holds later effects back, and then looks for the first. A lost node or template counts as an effect. |
| Showing output once | The prototype kept descriptor 1 on the spool in every run. By reading, any script would then lose its terminal, its order with standard error, and its last lines in a crash. | The hook on `write` keeps a tally, and a first go is otherwise unchanged. It misses C streams and programs, so a later go stops if those print before the last moment at which they could have been shown. |
| Handlers and `finally` | Muting them loses their output if the run must stop after all. | Output is held back from the raise on. A handler that would go on gets a `BaseException`, and the run ends with the error whatever is caught. |
| The rung after an outside effect | Keeping it would let a requeued job repeat done tasks' requests unasked. | It is not kept. |
| Serial for days | A stop after ten minutes was proposed. | None. A notice names the line and the cure, in each later run too. |

**Wrong guesses.** The script's own connections went unnoticed at first, as the observer counts as paused inside its own hook. The
test of effects found that. An unfit task's own prints were shown, wrong draws included, so the next go could not match them.
Blaming only the line that made a copy turned four refusals into wrong answers: with that call in the script, the check that had
fired no longer applied. Refusals over shared objects and remade handles now blame all lines.

**Cost.** The start twice or more, the blamed lines serial, and their done calls again. One `fstat` for each `open`, and a pass over
all printed bytes; neither was measured. Each name that is made in a run's own folder costs three more system calls.

**Later.** Signals to strangers, `syslog` and files that are taken from a run's own folders were repeated, and now count as effects.
Only a value that cannot travel still sends one line to the script. Every other refusal sends all, since it may concern shared state.

**Done calls.** A blamed line's calls cannot be skipped in the script, since later ones need the state that they leave there. So a run
that has skipped an earlier command's calls stops first. Within one command they run again only if [nothing but standard output](bugs/same-command-drew-done-results-anew.md) can have shown their results.
