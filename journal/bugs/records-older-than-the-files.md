# Records from an older backup repeated updates

- **Found by** a model-run test of the operator's tools.
- **Showed:** `TESSEL_HOME` came back as it was at 102, with the file at 105. The resume took that for an edit, and gave 115.
- **Cause:** Nothing with the files said which run had last changed them. Epochs cannot, since restored records use them again.
- **Fix:** Each journal has a random name for its run, and the folder's flag has that of the last run to overwrite an input. If
  neither the ledger nor a journal has it, the run stops before it updates a file whose original is not back. That is a refusal.
- **Test:** `tests/resume/test_backups.py`.
- **Cost:** An optional field in the flag. Rows that the forgotten run only appended raise no flag, and can still come twice.
