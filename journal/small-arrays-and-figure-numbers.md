# Libraries' small arrays, and the script's figure numbers

**Arrays.** A library's routine that kept its parameter in an array was missed, since the inventory compares references. It now
hashes numeric arrays of up to 64 items too. Every call pays for that, so larger ones stay a known issue. With SciPy, pandas, xarray
and pyplot loaded, this adds 103 holders to 8,331. One comparison took 113, 200 and 159 µs without them, and 128, 246 and 197 µs with
them, in turn on a busy machine. A task's change counts only if a routine stores what it was given, or scratch space would stop jobs.

**Figures.** To wait at each `plt.figure()` would slow scripts that never look at a number. So the script waits only when it asks for
one, and its figures are renumbered then.

**Fitted models.** A reference count tells whether something else holds a model's tree, but the call's own plan held it too. A search
for each holder was tried and dropped: it showed that a cycle through the exception kept the plan alive. With that broken, a second
count outside the packing is enough.
