"""A task cross-validates with a pool of processes. The script sets no filter itself."""

import joblib
import numpy as np
from sklearn.linear_model import Ridge
from sklearn.model_selection import cross_val_score

from tessel import task


@task
def score(alpha):
    x = np.arange(40.0).reshape(20, 2)
    with joblib.parallel_backend("multiprocessing"):
        return round(float(cross_val_score(Ridge(alpha), x, x[:, 0], n_jobs=2, cv=2).mean()), 5)


print(score(1))
