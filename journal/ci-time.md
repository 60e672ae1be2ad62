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

## Repeating less

At 5,900 tests CI took 29 minutes. The durations on 3.11 summed to 30,400 s, and those of the repeated tests to 34,100 s.
All measurements below are from a busy machine.

| Step | Result |
| --- | --- |
| `tests/versions.toml` names what runs on all versions, and what on two. The rest runs on 3.11 | 1,250 tests on each other Python, from 2,560, and under 14,700 s in all |
| PyTorch installs beside the build, and C modules compile side by side | A fresh clone builds in 93 s, from 135 |
| An earlier release is built once for each Python, and not by each worker or test | Not timed alone |
| Each worker begins with a long test | Not timed alone |
| conda-forge's optimised 3.11 | Not taken. 79 tests cost 265 CPU-seconds against 299, but it lacks CPython's own tests, which check the rewriting |
| Temporary files on tmpfs | Not taken. CI waits for the processor, and tests use `/dev/shm` as their second file system |
| Fewer slots, or one BLAS thread | No clear gain: 2.1 to 2.3 CPU-seconds for a trivial script either way |

The price is that a fault of one version can pass, if only a test that is no longer repeated there shows it. In nine runs, five test functions failed only on another
Python. The cases that failed still run on all four.

From these sums a run should take about 20 minutes. Python 3.11 alone would take 14 with the build, so 15 needs cheaper runs.
A script with one task imports 526 of Tessel's modules, and costs 1.4 CPU-seconds on a running cluster.

## Strict open bugs

Each script states how it fails, as a pattern, and only that is the expected failure. The page of known issues is made from the same lines. The first strict run
found two scripts whose limits in seconds did not hold on this machine; they and a third now compare two measurements, or count overlaps.

## A case that a starved machine timed out

`test_script_matches_the_oracle[undone/chain-changes-and-restores-a-part-that-the-script-reads-cluster]` passed its 180 s once, when CI shared the machine with the
long promise check, at a load of 250. It had made steady progress, at four calls a second, and had begun its second go. Its 600 calls each copy 20,000 lists.
It takes 82 to 102 s in CI alone. Side by side under load it took 126 s, against 133 s on `c57ca8d3`, so nothing has made it slower. Neither the case nor the limit was changed.

Its cause is in the worker. No link that was traced was handed on, which fits the rule that a line's first 256 calls store all their
versions, and an input with copies is searched at every link. So each call decodes, outlines, searches and stores 20,000 lists: 85 ms of CPU, of which the search takes 45% and the outlines 30%. The first guess was
that the worker cut each unit after one call, since 0.1 s of patience leaves out that work. It does, but units of ten calls cost as much
for each. Pausing the collector during the outlines saved about a fifth in one noisy run, which did not seem worth a change to every call.
