# Refusing state that no trial can see: two failed attempts

Each rule was built, and run once on an open bug's script and on a correct twin that only reads. Neither was kept.

| Bug | Rule | Its script | The twin |
| --- | --- | --- | --- |
| `library_state_gets_no_trial` | Refuse a call that has a cached object which cannot be pickled, and has acted outside its files. | Stops. | Stops too. So would every ensemble with a cached connection to a server. |
| `remade_handle_loses_private_state` | Refuse a call that makes a lost handle anew. | Starts again, and is right. | Starts again, and is serial. So would every object that reopens its file. |

The twins differ only inside SQLite.

`ambient/installed/purposes.py` also stays. The script needs it to choose what to send, and workers to choose what to watch. Its guess
still stops a run for a setting that compiled code may read, for a late change in a library that a task sets up, and for a call that cannot be tried.
