# What a late import saw of the environment

A task set `MODEL_CASE`. Six later calls each imported a library that looks for it at import. Line by line all six found it. Under Tessel
none did, with status 0. The calls *were* found stale, and ran again with the variable, but in workers that had made the import already.

The opposite fault cost time. Dask lists the environment as it is imported, and netCDF4 sets `HDF5_PLUGIN_PATH`. xarray imports both late.
The listing was charged to the task, so five of six netCDF writers ran twice.

Both come from judging an import as a part of its call. Line by line a module is imported once, so there is one right view of the
environment for each module: that of the first import in program order. A worker now reports a *sighting* for each module that read anything.

| Option | Why not, or why |
| --- | --- |
| Refuse, and run the setter in the script | netCDF4's import is a setter, so the commonest writers would run one at a time. |
| A new worker for every call that runs again with variables | It makes right answers wrong. If the first import came *before* the setter, a used worker has the right module, and a new one does not. |
| Take back all later calls, and end all workers | It repeats innocent calls' outside effects. |
| Every call reports all of its worker's sightings | With Dask installed, every xarray call would be withheld until it retires, for the whole job. |
| **Compare with the first import. Shun only workers whose sighting a new worker would put right** | Chosen. |

Calls that only inherit a module read nothing, so they have to be found another way. If the script sees a task that sets variables,
workers report inherited sightings at each further `import` of the package. If the setter is hidden in a library, the stale line's later calls are all taken back.

What is left: a hidden setter, with another line's call on the same worker. A library that lists the environment, and needs what another
library's import has set. A variable that changes between the first import and a later worker's.

Wrong guesses on the way:

- The digest of a listing differed between all workers. Two of Open MPI's variables name each worker's own folder.
- The log of touches takes no read twice, so an import's read was lost if the task had made the same. It is now told apart by the import locks.
- At first only withheld calls reported sightings. A later import could then pass for the first, which is the second row's fault again.
- When one call is stale, the later ones are judged at once, by a forecast. It followed the variables that those calls set, but not their
  imports. So while the first importer had yet to retire, each later importer was judged as the first, and a right sighting looked void.
  Under `--reuse`, done calls ran again, depending on which worker had run them. The forecast now follows first imports too. It only
  starts second runs early: each call is still judged as it retires.

Loading an extension module decoded both environments twice, to see whether it had set anything. That was 25 of 244 samples of importing
FaIR and xarray. The raw entries are now compared first.
