# An address that compiled code keeps without a reference

A call waits if anything has a reference to its array that cannot be accounted for, or if a search finds the address. The search had
bounds, and no search sees through a disguise. Past either, the script read old contents with status 0.

## What could be observed, and now is

| Case | Rule |
| --- | --- |
| Python code keeps the address in any disguise | It has to make a number of it again. The array is synced when such a number reaches a library or `ctypes`. |
| The address is over four blocks deep, in a block of over 64 kB, or among over 16 MB of variables | Those bounds are gone. |
| It lies in an object of a large package | Each search now covers all the packages that the script uses. |

## The pair

`tests/open_bugs/scripts/bare_address_in_disguise.py` is the wrong script, and with any argument it is the twin. Each member's state is
given to an installed library, and then to a task. The library leaves the address in its own pool.

| | Line by line | Three runs | `--check` |
| --- | --- | --- | --- |
| Wrong | 0, -9, -9, -9 | 0, 1, 1, 1 | Names the printing line |
| Twin | 0, 1, 2, 3 | The same, with no notice of a wait | No fault |

The two hand out the same addresses, and leave the same counts and the same words in memory. The library runs the same instructions, and
even loads the same stale bytes, so protecting pages would not tell them apart either. They differ in whether the value that came from
that load matters, which only a second run shows. So a rule has to act on the handing out, on the next entry into the library, on the
word, or on the load, and each makes the twin wait for every member.

Libraries that leave a dead address behind are common. I built the search beyond the main heap, through `malloc`'s mapped blocks and its threads'
arenas. I ran ensembles that give each state to `gaussian_filter`, `skew`, `eigvalsh`, `fft2`, pandas or `memset`, and then to a task:

| Search | Runs with an ensemble made serial | Which |
| --- | --- | --- |
| All that the variables lead to in the main heap | 0 of 7 | |
| Also mapped blocks and arenas | 2 of 3 | `eigvalsh`, `fft2`, `memset` |
| The same, from every object of the process | 0 of 2 | But 0.2 to 3 s a call |

I had guessed that only the time would stand in the way. I did not find out whose words those were. A private pool gives still less
sign of what is live, and a disguise leaves no word to find.

## Cost

Milliseconds for the first write of an array that a library has just had, over nine calls of one run, on a busy machine. Six more runs of
the new code, at a load of 76 on 32 cores, took two to five times as long. Arrays that no library has had cost nothing more.

| After | Before | Now |
| --- | --- | --- |
| `gaussian_filter` | 24 to 35 | 64 to 159 |
| `skew` | 22 to 26 | 92 to 114 |
| `Series.rolling` | 43 to 53 | 98 to 178 |
| `array.ctypes.data` | 48 to 73 | 199 to 336 |
