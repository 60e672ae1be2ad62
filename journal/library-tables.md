# Written objects that share a library's table

Six climlab models, each stepped in place by a task, ran one at a time: 34 s, against 13 s with a copy of one dict each. Every model holds
`climlab.constants.orb_present`. What a written object holds counts as written, so the dict is trapped, and the next model's constructor waits as it reads that.

No design can be exact here. The script reads the dict while tasks that could change it are running, and nothing can take the script's read back but going again.

| Option | Verdict |
| --- | --- |
| Send it by name, so that a model holds its worker's own | A change would be judged as any change to a library is, by a guess at whether it is a cache. And the name may be bound anew while older models hold the old dict. |
| Keep it as a member of each version, with no trap | Every later call, read and sync of those versions would need a check of its own. |
| Run-ahead | It is exact. But the wait comes at the start of the next turn, and scouts found no loop to skip: 17 s, for 18 without. |
| Take it out of the object, and have a task put it in as a read argument | The object then holds an ordinary copy. Syncs heal those, and a change to one is refused. No worker needed any change. |
| That, for all tasks, once a function's first call has left the dict alone | [Built](attempts/borrowed-tables-by-default.patch): 12 legs of 1 s on four slots took 8.5 s, for 18. But if a *later* call changes the dict, the run goes again, or stops if it has had outside effects. It was right before, by waiting. |
| **That, only for `stateless=True`** | Chosen. The declaration says just that no call changes what a library keeps. No first call has to wait. Without it, a notice names the dict and both cures. |

My first trial stopped when the *script* changed the dict between two legs, which is an ordinary thing to do. So a call that finds a library changed now brings all
written objects back first, and they borrow the dict anew.

It covers only a flat dict with a public name in an installed library. The user's own dict of settings still makes calls wait, and can be passed by itself.
