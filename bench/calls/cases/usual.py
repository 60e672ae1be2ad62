"""Calls with a NumPy scalar, a dataclass and an array, of a task that reads two globals."""

import dataclasses

import marks
import numpy as np

import tessel

DEPTHS = np.linspace(0, 100, 50)
CONSTANTS = {"gravity": 9.81, "density": 1025.0}


@dataclasses.dataclass
class Settings:
    scheme: str = "upwind"
    factor: float = 0.5


@tessel.task
def pressure(rate, settings, weights):
    return float(rate * settings.factor * CONSTANTS["gravity"] * (weights @ DEPTHS))


def submit(first, calls):
    settings, weights = Settings(), np.ones(50)
    results = [pressure(rate, settings, weights) for rate in np.arange(first, first + calls) / 8]
    return lambda: tessel.sync(results)


answers = marks.run(submit)
rates, depth = np.arange(marks.WARM + marks.CALLS) / 8, np.ones(50) @ DEPTHS
marks.check(answers[0] + answers[1] == (rates * 0.5 * 9.81 * depth).tolist())
