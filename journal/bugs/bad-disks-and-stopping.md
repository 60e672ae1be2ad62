# One bad disk stopped a job, and full disks never did

- **Found by** a model-run test of the core.
- **Showed** three ways. A job stopped for "full disks" while long tasks ran on sound nodes. A task of over 30 s whose result
  fitted nowhere ran for ever. A node whose syncs never returned held up the job in silence.
- **Cause.** The master ignored running units that were sent after the first setback, and took a long attempt for a calm
  between setbacks. Nothing timed a sync.
- **Fix.** A calm is measured to an attempt's start, and a unit that has far outlasted the failed ones is waited for. A
  node whose sync takes 30 s falls silent until it ends, so the others go on as they do when one is paused.
- **Test.** `tests/runtime/test_setbacks.py`.
- **Cost.** A sound disk that takes over 35 s for a sync loses its node for that time, and perhaps some running work.
