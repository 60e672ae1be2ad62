# A removed folder returned

- **Found by** a model-run tester (`removed_folder_returns`).
- **Showed** as a leg that found the folder that an earlier task had removed, and set nothing up.
- **Cause.** Hiding a path inside a hidden folder made that folder again. And a look at a given folder was never noted.
- **Fix.** Nothing is laid below a hidden path for that, and such looks are checked.
- **Cost.** None.
- **Test.** `a-removed-folder-stays-away` and the next case in `tests/undeclared/cases/dependence.txt`.
