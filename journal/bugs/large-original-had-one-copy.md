# An overwritten input over 256 kB had one copy (partly open)

- **Found by** a review of the promises.
- **Showed:** With the stash lost or out of reach, the resume stopped. So it did for old outputs that a program might have read.
- **Cause:** Only an original that fitted its receipt went to the ledger.
- **Fix:** Larger ones go there too, by checksum and once for each job, up to 16 MB in all.
- **Test:** `tests/files/test_inputs_of_a_resume.py`. Two tests of the refusal now use 17 MB.
- **Cost:** Up to 16 MB more in each such job's records, written before the input is overwritten.
- **Still open:** Beyond that, the resume stops and changes nothing. Copies on the nodes were considered, and not built: originals are kept
  by a thread that may not submit calls, and two more copies of every restart file could fill disks that serve today.
