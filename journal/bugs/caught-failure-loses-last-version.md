# A caught failure came back, and no file was published

**Found by** a model-run test of the script's files.

**How it showed.** A task raised before it wrote a WriteFile that an earlier task had written. The script caught that,
and the run still failed at its end.

**Cause.** The earlier version had been given up, so the path had only the failure.

**Fix.** The entry goes back to the version before, and to the files that it had replaced inside a folder. The master
makes them again if need be.

**Test.** `tests/files/cases/publishing.txt`, `caught-failure-keeps-the-last-version`;
`tests/files/test_sharing_folders.py`, for a timeout.

**Cost.** Earlier tasks may run again.
