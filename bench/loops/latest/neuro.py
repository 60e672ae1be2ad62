"""Neuroscientist: 30 subjects, preprocessing then 8 decoding folds; t-test, .mat file, a progress bar on stderr.

Work 1937 s, critical path 33 s, achievable on 32 slots 60.5 s.
"""

import os, sys, time
import numpy as np
from scipy import io, stats
import tessel
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


@task
def preprocess(subject):
    rng = np.random.default_rng(subject)
    time.sleep(rng.uniform(8, 24) * SCALE)
    y = rng.integers(0, 2, 160)
    return rng.normal(size=(160, 64)) + rng.uniform(0, 0.3) * y[:, None], y


@task
def decode(X, y, test):
    time.sleep((2 + abs(X[test[0], 0]) * 1000 % 8) * SCALE)
    train = np.setdiff1d(np.arange(len(y)), test)
    m0, m1 = (X[train][y[train] == c].mean(0) for c in (0, 1))
    return np.mean((((X[test] - (m0 + m1) / 2) @ (m1 - m0)) > 0) == y[test])


rng = np.random.default_rng(7)
group = []
start = time.time()
for s in range(1, 31):
    X, y = tessel.sync(preprocess(s))
    folds = np.array_split(rng.permutation(160), 8)
    acc = tessel.sync([decode(X, y, f) for f in folds])
    t, p = stats.ttest_1samp(acc, 0.5)
    print(f"sub-{s:02d} accuracy {np.mean(acc):.3f} t={t:.2f}" + (" *" if p < 0.05 else ""))
    io.savemat(f"sub-{s:02d}.mat", {"acc": acc}, format="4")
    group.append(np.mean(acc))
    sys.stderr.write(f"\r{s}/30 {time.time() - start:.0f}s")
print("group", stats.wilcoxon(np.array(group) - 0.5).pvalue)
