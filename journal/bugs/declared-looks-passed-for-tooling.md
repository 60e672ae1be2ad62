# A call's looks at its declared paths passed for Tessel's own

- **Found by** a model-run fixer, on running `declared_link_has_old_target` again. It was in no release.
- **Showed** as the old target of a link that an earlier task had pointed elsewhere, with status 0.
- **Cause.** A look is dropped if a frame of `tessel.values` is on the stack. Another fix had just put each call inside
  `garbage.uninterrupted`.
- **Fix.** That function is now a context manager, which leaves no frame.
- **Cost.** None.
- **Test.** `a-declared-link-that-a-task-points-elsewhere` in `tests/undeclared/cases/dependence.txt`.
