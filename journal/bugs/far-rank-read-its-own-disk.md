# A rank on another machine read its own disk, unchecked

- **Found by** a model-run tester (`far_rank_reads_own_machines_file`).
- **Showed** as two ranks that read `new` and `old` from one undeclared path, with status 0.
- **Cause.** The view's table keeps one finding for each path, the first.
- **Fix.** A finding or listing that differs between machines makes the read stale, so the call runs again and is given the
  script's file.
- **Cost.** Equal copies on local disks with different times count as different. Over 1 GiB they have to be declared or untracked.
- **Test.** `test_a_file_and_a_listing_are_checked_on_every_machine` in `tests/sites/test_nodes.py`.
