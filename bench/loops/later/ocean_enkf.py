# twin experiment, stochastic EnKF on a ring of 40 boxes
import os
from time import sleep
import numpy as np
from tessel import task

fac = float(os.environ.get("SLEEP_SCALE", 1))
nx, ne, ncyc = 40, 256, 3
R = 0.25


def model(x, nsteps=20):
    for _ in range(nsteps):
        x = x + 0.01 * ((np.roll(x, -1) - np.roll(x, 2)) * np.roll(x, 1) - x + 8)
    return x


@task
def forecast(x, j, cyc):
    g = np.random.default_rng(1000 * cyc + j)
    sleep(fac * np.clip(g.lognormal(0.84, 0.4), 0.5, 6))
    return model(x) + 0.05 * g.standard_normal(nx)


np.random.seed(42)
xt = model(8 + np.random.randn(nx), 500)
X = xt[:, None] + np.random.randn(nx, ne)
H = np.eye(nx)[::2]
diag = open("diagnostics.txt", "w")

for cyc in range(ncyc):
    xt = model(xt)
    y = H @ xt + np.sqrt(R) * np.random.randn(nx // 2)
    D = np.zeros((nx // 2, ne))
    for j in range(ne):
        X[:, j] = forecast(X[:, j], j, cyc)
        if not np.isfinite(X[:, j]).all() or abs(X[:, j]).max() > 50:
            print("member", j, "blew up, resetting")
            X[:, j] = X[:, j - 1]
        D[:, j] = y + np.sqrt(R) * np.random.randn(nx // 2) - H @ X[:, j]
        diag.write("%d %3d %8.4f\n" % (cyc, j, np.linalg.norm(D[:, j])))
    before = np.sqrt(np.mean((X.mean(1) - xt) ** 2))
    P = np.cov(X)
    X += P @ H.T @ np.linalg.solve(H @ P @ H.T + R * np.eye(nx // 2), D)
    after = np.sqrt(np.mean((X.mean(1) - xt) ** 2))
    print("cycle %d  rmse %.4f -> %.4f  spread %.4f" % (cyc, before, after, X.std(1).mean()))
    np.save("analysis_%02d.npy" % cyc, X)
diag.close()
