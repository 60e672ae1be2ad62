# A listing of the temporary folder made a resume ask

- **Found by** a model-run tester (`f2py_build_refuses_resume`).
- **Showed** as a refusal at the end of an unedited resume, of a script that builds with f2py.
- **Cause.** Any later change of a listed folder passed for an edit, and the listing for a look at the stopped run's temporary
  files.
- **Fix.** A listing of the temporary folder counts for neither, unless the job lies in it.
- **Cost.** None.
- **Test.** `tests/undo/test_leftovers.py`.
