# A path through an output that is a link was refused

- **Found by:** a model-run test of other tools' bug reports
- **Showed as:** `FileFault: previous/current lies behind a link`.
- **Cause:** Only the disk resolves a path, and the link was not there yet.
- **Fix:** A call waits if its task's code makes a link at a `WriteDir` parameter itself. Other
  links are still refused. Waiting after every task that makes links would make ordinary model runs
  serial.
- **Test:** `linked_outputs/*` in `tests/conformance/cases`
- **Cost:** Those calls wait.
