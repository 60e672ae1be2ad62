# A notebook's seed was ignored

**Found by** a model-run review of another fix.

**How it showed.** A cell called `np.random.seed(5)` before the first task, which drew from that generator. The draw was unseeded.

**Cause.** Seedings were watched only once the job had started.

**Fix.** They are watched from `import tessel` on, so the draw is refused, as in a script.

**Test.** `test_a_seed_from_before_the_first_call_is_not_ignored`, in `tests/insight/test_notebooks.py`.

**Cost.** None. A seeding before that import, or at a plain prompt before the first call, is still unseen.
