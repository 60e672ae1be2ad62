# A pint quantity lost its registry

**Found by** a model-run tester (`pint_quantity_loses_its_registry`, `pint_result_cannot_be_added`, `pint_unit_redefined`).

**How it showed.** A task gave 1.5 for 150.0, and a result could not be added to the script's quantities.

**Cause.** pint's pickle moves each quantity to the application registry.

**Fix.** A worker makes a twin of the script's registry, with its settings, and results return to the original. A registry with
definitions of its own keeps the call in the script.

**Cost.** Each worker, and the script, builds up to two more registries, once.

**Test.** The cases of those names in `tests/libraries/cases/whole.txt`.
