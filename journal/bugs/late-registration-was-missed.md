# A task's entry in a registry was missed

**Found by** a model-run tester (`late_call_registers_unseen`).

**How it showed.** The script lacked a media type, a colormap, a dialect, a YAML representer, a file system or the epoch. For some, a first call's was missed too.

**Cause.** A new entry passed for a library's lazy start, and workers did not look at some registries at all.

**Fix.** A new entry in a known table counts unless an import made it, and the line's first call waits. A first value counts if the task
calls a setter of that module. In any other library an entry is watched if it holds the user's function, or is a named, public one
that a caller chose.

To watch every entry that a caller chose failed: Dask's tables of dispatch are such, so most scripts with xarray would have become serial. A
replaced entry counts if it differs, and is not a library's own adapter. At first none did, and a tester found every call's value lost but the
first.

**Cost.** A line whose task registers such an entry waits for its first call. If a later one adds another, all wait.

**Test.** `tests/ambient/cases/registries.txt`, and `late-call-adds-an-entry`.

**Matplotlib's colours, later.** The entry blamed the table's size, but lifting that limit changed nothing. No function of the
library's stores into that table, so no entry there seemed chosen by a caller. A new named entry in a public table with no such
function now counts too. Ensembles with 18 sets of real libraries had none. A task that adds a colour for itself in each call now
runs in the script. The test is `late-named-colour`. A private table is still missed: `library_keeps_private_state`.
