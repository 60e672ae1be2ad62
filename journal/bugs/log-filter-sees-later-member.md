# A handler's filter gave tasks' records a later member's name

**Found by** a model-run test of the clients.

**How it showed.** A filter added the loop's `member` to each record. All tasks' records had the last one.

**Cause.** A handler's filter runs when the record's turn comes, and the script has gone on by then.

**Fix.** `script/ambient/log_filters.py` looks, at a line's first call, for a handler's filter or format that names a
variable which the user's text changes. That line's calls then wait, with advice.

**Left.** A `ContextVar` or a thread's local, since records are replayed on any thread: waiting was tried, and the filter
still did not find the value. Also a variable that the filter reaches through a helper, and a handler added after the
line's first call.

**Test.** `tests/script/test_log_filters.py`.

**Cost.** Such scripts' calls run one at a time, even if they log nothing.

A model-run review found that a task's local of the same name, or a setting on `logging`, made calls wait. Neither counts.
That mend left out every imported name, and a model-run test of the operator's tools found `config.member` wrong again.
A part of what is imported now counts, `os.environ` too, unless one line sets it once.


## Since 0.3.1

A record is handled in a copy of the context that its call had, so a `ContextVar` is right with no wait. The test is
`tests/script/test_log_contexts.py`. While there is such a handler, each call compares the context with the last one.
A review of that found `state.time += dt` taken for the module `time`, and two settings of different variables for a change.
An attribute with an imported name no longer counts, and a setting counts only if it is made again. Telling all attributes
from globals was tried, and missed a filter that keeps the script's `context` as `self.context`.
