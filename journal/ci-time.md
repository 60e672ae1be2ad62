# CI's time, and tests that could not fail

## Problem

CI took 32 minutes. Its stages ran in turn, the longest on half of the cores, and 2,556 tests ran again on each of three Pythons. The 105 tests of open bugs were
non-strict expected failures behind `|| echo`, so a fixed bug, a broken script and a missing package all passed.

## Options

The durations of 4,116 tests on Python 3.11 summed to 10,500 s, and the part that was repeated to 4,700 s. The longest test took 72 s, so order matters little.

| Step | Result on 32 cores |
| --- | --- |
| All stages at once, with workers in proportion to their work | 21 minutes, on a machine that was about a third busy with other work |
| The three other Pythons divide the tests of files, resumes and programs. Each still runs on two versions | With 650 more tests: 23 minutes at a load of 130, and 18 with little else running |
| One xdist pool for all Pythons | Not built. xdist needs the same tests in each worker, and fixed shares end within a minute of each other |
| Cores of their own for the cluster tests | Not built. Pinned, they would have less room for bursts than they have now |
| Masters forked from a warm process | Not built. It is speed work in the product, which waits for the wrong answers |

The goal of 15 minutes is missed. The cores are full throughout, a quarter of the time in the kernel, so what is left to gain is each run's start: 0.75 CPU-seconds
for a trivial script on a running cluster, before the transaction added its watcher.

With 5,270 tests, PyTorch and JAX, a whole run at `35b8dbf9` took 23 minutes, with some other work on the machine.

## Strict open bugs

Each script states how it fails, as a pattern, and only that is the expected failure. The page of known issues is made from the same lines. The first strict run
found two scripts whose limits in seconds did not hold on this machine; they and a third now compare two measurements, or count overlaps.
