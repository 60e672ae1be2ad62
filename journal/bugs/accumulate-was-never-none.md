# `is None` on a part of an accumulator saw a stand-in

**Found by.** A model-run tester, with `accumulate_is_never_none`.

**How it showed.** None was stored for 1976.

**Cause.** A recorder cannot notice `is`, `type` or `match`.

**Fix.** A task gets a recorder only if its text shows that it does nothing but update the argument. Otherwise: the call
runs as `ReadWrite`, so such calls run one after another.

**Test.** The case of that name in `tests/conformance/cases/accumulate.txt`.
