"""What the script does to installed libraries, of which each worker has its own copy.

No library is known by name. The script surveys a library around each call that may be for its
effect. One that changed the library is a *step*, and workers take the same steps. If they cannot,
the tasks that use that library run in the script; see `script.ambient.installed`.

Import it before the script's first line. It leaves NumPy for the script to import.
"""
