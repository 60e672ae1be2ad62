# A cleaner's removal passed for a container's

- **Found by** a reading of the code. It was listed with no test.
- **Showed** as old years gone from the user's folder, with status 0.
- **Cause.** A container's removals are not seen, so every missing old file was excused.
- **Fix.** Such a call runs again. The removal stands once two attempts have lost the same files.
- **Cost.** A call runs twice if its container removes or renames a file that is dated over ten minutes back.
- **Test.** `tests/promises/test_cleaners.py`.
