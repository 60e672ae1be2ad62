# Two hard links were two files

- **Found by** a model-run test of the script's files.
- **Showed** as old content, when a task wrote one name of a file and read another. And a link that a task made between two of its
  outputs did not follow a later task's change.
- **Cause.** Each argument is a version of its own.
- **Fix,** of the first. A call that writes a file with several names says which of its `ReadFile`s are that file, and the worker links them.
- **Test.** `tests/files/cases/attributes.txt`.
- **Cost.** Such calls have other fingerprints than in 0.3.0.
- **Still two files.** Two names that are both written. Linked, they would have the script update one file twice,
  and take its own update for another program's.
- **Since.** A name in a `ReadDir` is linked too, and only that name is left out of the folder's check. Jobs that 0.3.1 began keep their calls.
- **Open: a link that a task makes.** It is known only after later calls have been described. If the script linked the two on disk, a resumed
  call would find a file with two names, look new, run again and fail to make its link. Refusing the link, or a later change to one name,
  would refuse right scripts: a link as a cheap copy, and a `latest` that is made anew after each step.
