# Storing results into an array stopped a script that had loaded a compiled model

`table[n, 0] = run(n)` raised `TypeError: descriptor 'view' ... doesn't apply` at its second turn, if the script had loaded any compiled library of its own.

Before a call writes an array, `objects/renaming/escapes.py` asks whether such a library can reach it, and makes a plain view for that. A part of an array that
tasks are writing is trapped already, and NumPy's method refused it. The view is now made with the array's real type.

It was found by chance: an interpreter that was reached through a link had its own libraries taken for the user's.
The case is `results-are-stored-into-an-array-beside-a-model` in `tests/residue/cases/compiled.txt`.
