# A script that seeded a global generator once was refused

**Found by** a model-run tester (`scipy_generator_seeded_once`, `numba_generator_seeded_once`, `console_seed_before_import`,
`notebook_seed_before_import`).

**How it showed.** `np.random.seed(0)` at the top, and tasks that draw, ended in a `TaskMisuse`.

**Cause.** Other libraries' generators had calls run in the script. Those of Python, NumPy and Numba had only the refusal.

**Fix.** If a task's bytecode names a draw from a seeded generator, and no seeding of it, its line's first two calls run in the
script. The line stays there if either drew. We first read the text for that, which missed lambdas, cells and prompts. Workers
still refuse a draw that was not foreseen.

`--check` no longer reports such draws.

**Cost.** Such lines are serial, as one stream must be. A task that names a draw and never makes it, or seeds through a library,
has two calls in the script.

**Test.** The cases `script-seeds-*`, in `tests/conformance/cases/process.txt`, and those of seeds in
`tests/script/test_hosts.py`.
