# An edit is overwritten after a failed call

- **Found by** a model-run tester: `edit_overwritten_after_failed_call`.
- **Showed:** A person's line was nowhere, though line by line the script never came to that file.
- **Cause:** A second write after the same call takes no before-image, though someone else has changed the file since the first.
- **Open.** See `tests/open_bugs/scripts/edit_overwritten_after_failed_call.sh`.
