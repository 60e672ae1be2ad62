# Notebooks that were renamed before the import shared a job

**Found by** a model-run tester.

**How it showed.** The second such notebook undid the files of the first, whose kernel had died.

**Cause.** Both kernels had the name `Untitled.ipynb`.

**Fix.** A kernel whose notebook has gone from among others adds its own id, which a restart keeps. If a new notebook has taken
the name by then, they still share the job.

**Cost.** None is known.

**Test.** `test_a_notebook_renamed_before_its_import_has_a_job_of_its_own`.
