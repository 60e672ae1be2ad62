# An edit of a file that the run has mapped

`tests/open_bugs/scripts/edit_of_mapped_file_undone.sh` holds the pair. The script maps a file that holds 0, adds 1, and is stopped.
Another process mapped the file before the run began. While the run is alive, 1 is added once more.

| Argument | Who adds it | The right resume | Tessel's |
| --- | --- | --- | --- |
| None | The other process | Asks, and leaves 2 | Gives 1, saves the 2, and says that it could not tell |
| `twin` | The script, as with any `np.memmap` | Gives 1 | Gives 1, with the same notice |

In both, the same processes have the same mappings, and the file goes through the same bytes. A store makes no system call.

| Rule | What it does to the twin |
| --- | --- |
| Ask about each file that changed while it was mapped | Refuses the resume of any script that writes an `np.memmap`. |
| Ask if another process has the file open | Refuses the twin, whose neighbour writes nothing. It cannot see another machine's processes. |
| Trap each store | Costs a signal for each element written. |

That proves it only for bytes that are mapped. A new size is asked about. So is an edit of the file's other bytes, which have a checksum.
Each mapping, unmapping and write of a partly mapped file reads those twice; that was not timed. Past 64 MiB at once, or 1 GiB in all, none are read and the resume asks.
