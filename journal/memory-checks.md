# The compiled modules under AddressSanitizer

**Recipe.** Build each `.c` outside `intercept/` with `-O1 -fsanitize=address`. Run pytest with `libasan.so` and `libstdc++.so`
in `LD_PRELOAD`, `PYTHONMALLOC=malloc_debug`, and `ASAN_OPTIONS=detect_leaks=0:verify_asan_link_order=0:handle_segv=0`.

- With `log_path`, workers' templates die as they start. Leave reports on standard error.
- Build `_survey.c` plainly. It reads a block that it has just freed on purpose, to learn glibc's mark, and that failed 14 tests.
  Under this allocator it finds no heap to follow, so neither it nor the preloaded library is checked.
- Its `copy` reads whole words, and so up to 7 bytes past a library's thread-local block. An aligned word cannot cross a page,
  and rounding down would miss a variable, so that stays. Replace its `memcpy` with a loop for the run.

**What ran,** on Python 3.11: 403 tests of values, declarations, failures, pending results and rewriting; 50 of `tests/programs`,
with seeds 0 to 2; and 500 of the 810 conformance cases. Those two reads were all that it reported. Three of the 403 stopped at
the second, and were not run again. The other tables did not run.
