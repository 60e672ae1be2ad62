"""climlab's seasonal energy balance model: SIZE long members, each spun up and then forced."""

import hashlib
import sys

import climlab
import numpy as np
from tessel import task

YEARS = 75


@task
def run_member(seed, member):
    random = np.random.default_rng([seed, member])
    model = climlab.EBM_seasonal(
        num_lat=90,
        D=random.uniform(0.45, 0.65),
        A=210,
        B=random.uniform(1.9, 2.1),
        a0=0.3,
        a2=0.078,
        ai=0.62,
    )
    model.integrate_years(YEARS, verbose=False)
    control = np.array(model.timeave["Ts"])
    model.subprocess["LW"].A -= 4.0
    model.integrate_years(YEARS, verbose=False)
    return (np.array(model.timeave["Ts"]) - control).ravel()


def report(responses):
    responses = np.array(responses)
    print("Polar amplification:", (responses[:, -1] / responses[:, 45]).mean().round(3))
    print(hashlib.sha256(responses.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    report([run_member(seed, member) for member in range(size)])
