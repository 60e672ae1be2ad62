# An early address of libc, in disguise

[Look-ups before the import](../bugs/look-ups-before-the-import.md) are redirected, or make a resume ask, wherever a trace of them is left.
`tests/open_bugs/scripts/early_address_in_disguise.sh` runs the pair for the rest. Each script imports NumPy and then Tessel, stops, and is resumed.

| | The wrong script | Its twin |
| --- | --- | --- |
| Before the import | Keeps the addresses of `open` and `write` as text, and reuses the memory | Looks nothing up |
| During the first run | Appends a row through them | Another program appends a row |
| Redirected functions, and old addresses in memory | None | None |
| The undo log's record of the row | None | None |
| Right after the resume | One row | One row |
| What the resume leaves | Two rows | One row |

To ask in the first is to refuse the second, and so every resume of a script that imports NumPy first, in a folder where anyone else has saved a file.
Both resumes name the file, and say what they could not know. The result is the same in every run.
