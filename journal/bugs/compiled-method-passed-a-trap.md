# A kept method of a generator repeated tasks' draws

**Found by** a model-run tester (`generators_method_repeats_draws`, `shared_bit_generator_repeats_draws`).

**How it showed.** The script kept `rng.normal` while tasks wrote `rng`, and drew the numbers that they had drawn.

**Cause.** Only built-in methods counted as pointers into an object. Cython's are ordinary bound methods of compiled functions. A
`Generator` points into its bit generator likewise.

**Fix.** A call waits if any compiled function is bound to what it writes, or a generator outside the argument uses its bit
generator. Other compiled holders of a compiled object are not looked for, since that takes a search of the heap for each new
object.

**Cost.** Such calls wait.

**Test.** The cases of those names in `tests/script/cases/pointers.txt`.
