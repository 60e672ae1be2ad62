# A notebook's task was read without its imports

**Found by** a model-run tester.

**How it showed.** With `import torch` in a cell of its own, a task's `torch.manual_seed(seed)` was refused as "by a name that hides that".

**Cause.** Foresight reads only the cells of the task and of its call, so it did not know that `torch` was a library. It missed every setter in that way.

**Fix.** With no script, the modules among the globals count as imports. A function that another cell has imported by `from` is still not foreseen, and is refused.

**Test.** `test_a_tasks_setting_is_foreseen_though_another_cell_has_the_import`.

**Cost.** Such a task's calls wait, as they do in a script.
