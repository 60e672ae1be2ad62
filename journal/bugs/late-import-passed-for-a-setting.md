# A library's late import passed for a setting

**Found by** a model-run tester, in Jupyter.

**How it showed.** A cell failed with "a task leaves the setting ... changed", for `InlineBackend.shell.klass` after a task's `plt.show()`,
and for `importlib_metadata.Message` when cells that write Zarr were run twice. A script would have started again, serially.

**Cause.** traitlets replaces a dotted name with the class that it names, and importlib_metadata a proxy. Only an empty place counted as a lazy start.

**Fix.** A definition that replaces its own dotted name, or a library's object under its own name, is no setting.

**Test.** `test_an_import_that_was_put_off_is_no_setting`.

**Cost.** None known.
