# Workers start from the script's Python

**Problem.** A trial as a second user of one cluster was refused once for each package whose version differed from the
owner's, one name a run. Templates started in the node's Python, and had loaded its NumPy before they knew of a job.

| Option | Result |
| --- | --- |
| Put the script's folders first on the node's `sys.path` | What 0.3.2 did. Too late for NumPy, and no use for another Python. |
| Always start the script's `sys.executable` | Breaks scripts on a machine that shares no file system, which 0.3.2 ran. |
| Start it if the path exists | `/usr/bin/python3` exists everywhere, and may have other packages, or no Tessel. |
| Start it, and fall back if the template dies | The node would have to hold and replay its orders, and tell this death from a kill. |
| Ask it what it has, then `exec` the nearer of the two | Chosen. The node sees one process, as before, and a file system that hangs holds up only that job. |

A script with the node's own Python and installation variables skips the question, so an embedded run costs what it did.

**A wrong guess.** Comparing `sys.executable` alone seemed enough to skip it. But sites share one Python, and users add
to it with `pip install --user` or `PYTHONPATH`.

**Cost.** Two more starts of Python for each job and node. A job of one task, in turn on a busy machine, took 1.65, 1.66 and 1.65 s in the
node's environment, and 1.49, 1.35 and 2.11 s with another `HOME`: less than the noise. A script on 3.14 ran on nodes of 3.11.
