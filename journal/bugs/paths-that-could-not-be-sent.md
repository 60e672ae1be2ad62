# Two spellings could not be sent to a node

- **Found by** a model-run tester (`linked_folder_cannot_be_sent`, `folder_with_dot_cannot_be_sent`).
- **Showed** as a stopped job, on nodes that lack the script's disk.
- **Cause.** A missing path was noted as it was spelled: through a link, or with a final `/.`.
- **Fix.** The dot is dropped, and nothing is laid below a link.
- **Cost.** None.
- **Test.** `a-path-behind-a-link-and-a-folders-dot` in `tests/undeclared/cases/dependence.txt`.
