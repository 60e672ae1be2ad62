# A path through an output that is a link was refused

- **Found by:** a model-run test of other tools' bug reports
- **Showed as:** `FileFault: previous/current lies behind a link`.
- **Cause:** Only the disk resolves a path, and the link was not there yet.
- **Fix:** A call waits if its task's code makes a link at a `WriteDir` parameter itself. Other
  links are still refused. Waiting after every task that makes links would make ordinary model runs
  serial.
- **Test:** `linked_outputs/*` in `tests/conformance/cases`
- **Cost:** Those calls wait.
- **Later:** Links inside an output folder are known by name, if the task's code ends the link's path
  in a text, as `run / "previous"` does. Only a call whose path leads through that name in a pending
  folder waits. A link that a program or another function makes is still refused.
