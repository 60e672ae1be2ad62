# A library in a task asked for a global that was not sent

**Found by** a model-run tester.

**How it showed.** A statsmodels formula that came as an argument lacked `np`. The task caught that, and the wrong model won.
The user's `center` became Patsy's. Annotations in text, pickles and dotted names raised errors, and a Jinja template that
got a module printed blanks.

**Cause.** A call takes only what its code names, and a miss looked like the task's own error.

**Fix.** The worker gets the names of the rest (`values/unnamed.py`). A miss of such an attribute or module is `Unfit`. When
a library compiles text, each such name in it gets a stand-in whose use is `Unfit`, or the worker's own module or class. A
module that the code hands on travels whole. Sending all globals would make each call wait for the list of results. Refusing
at the mere name would hit each column that shares a variable's name.

**Test.** `tests/values/cases/unnamed.txt`.

**Cost.** A line whose formula or annotation names the user's own function, class or variable runs in the script. A library
that copies the globals before it compiles, as pandas does, is still known only by its error.
