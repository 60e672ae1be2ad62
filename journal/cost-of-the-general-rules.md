# What the general rules cost together

The transaction, the six rules on state and the rule for handlers each add work to a call. The bar was that an ensemble of plain 50 ms tasks loses
under two points. Each rule's own journal file has its cost by itself.

`python -m bench NAME --runs 1`, on 20 cores of an idle 32-core AMD EPYC, with `ab8a4c4` and `5a2176a` in turn. Every answer was checked.

| | 0.3.2 | With the rules |
| --- | --- | --- |
| `ensemble-50ms`, % of ideal | 96.8, 96.5, 96.6 | 96.9, 96.7, 96.4 |
| `ensemble-1ms`, % of ideal | 74.1, 75.6, 72.3 | 72.7, 73.1, 72.3 |
| `chain`, µs a link | 61.9, 66.0, 65.2 | 64.8, 69.7, 65.4 |

All three medians lie within the old spread. These scripts have no files, models or handlers, which is where the rules do cost.

## With the rules on times, variables, pointers and pickles

The same method, on 32 cores, with `ab8a4c4` and `35b8dbf9` in turn.

| % of ideal | 0.3.2 | With the rules |
| --- | --- | --- |
| `ensemble-50ms` | 96.5, 96.5, 96.2 | 96.4, 96.5, 96.5 |
| `file-chains` | 90.5, 91.3, 90.8 | 87.0, 85.7, 86.0 |

So plain tasks still lose nothing, and **tasks with files lose five points**. Which rule takes them was not measured.

Ten ensemble scripts at their small size, with their sleeps left out, took 22.1 s in all at `72f8ae4` (21.9 to 23.6) and 26.2 s at `b05c3213`
(25.9 to 27.6). Their output was the same.
