"""A particle filter for lake temperature: a class whose method is a task, attributes read and asserted right after each forecast, and resampling by deepcopy between assimilation cycles."""

import copy
import hashlib
import os
import pickle
import sys
import time
from dataclasses import dataclass, field

import numpy as np
from tessel import ReadWrite, task

PAUSE = os.environ.get("BAR_PAUSE") != "0"


@dataclass
class Lake:
    mixing: float
    temperature: np.ndarray = field(default_factory=lambda: np.linspace(12.0, 5.0, 15))
    day: int = 0

    @task
    def forecast(self: ReadWrite["Lake"], air: np.ndarray, runtime: float) -> None:
        if PAUSE:
            time.sleep(runtime)
        for t_air in air:
            self.temperature[0] += 0.2 * (t_air - self.temperature[0])
            flux = self.mixing * np.diff(self.temperature)
            self.temperature[:-1] += flux
            self.temperature[1:] -= flux
            self.day += 1

    @property
    def surface(self) -> float:
        return self.temperature[0]


class ParticleFilter:
    def __init__(self, n: int, runtime: float, seed: int):
        self.rng = np.random.default_rng(seed)
        self.particles = [Lake(mixing) for mixing in self.rng.uniform(0.03, 0.4, n)]
        self.runtime, self.work, self.path = runtime, 0.0, 0.0

    def cycle(self, air: np.ndarray, observed: float) -> None:
        runtimes = self.runtime * self.rng.lognormal(0, 0.75, len(self.particles)).clip(max=4)
        weights = []
        for lake, runtime in zip(self.particles, runtimes):
            lake.forecast(air + self.rng.normal(0, 1.5, air.size), runtime)
            assert 0 < lake.surface < 40, f"unphysical surface temperature on day {lake.day}"
            weights.append(np.exp(-0.5 * ((lake.surface - observed) / 0.8) ** 2))
        weights = np.array(weights) / np.sum(weights)
        print(
            f"day {lake.day}: buoy {observed:.2f} C, effective sample {1 / np.sum(weights**2):.1f}"
        )
        chosen = self.rng.choice(len(weights), len(weights), p=weights)
        self.particles = [copy.deepcopy(self.particles[j]) for j in chosen]
        for lake in self.particles:
            lake.mixing = min(0.45, lake.mixing * self.rng.lognormal(0, 0.05))
        self.work += runtimes.sum()
        self.path += runtimes.max()


def main() -> None:
    n, runtime = {"small": (8, 0.12), "medium": (320, 0.39)}[sys.argv[1]]
    pf = ParticleFilter(n, runtime, int(sys.argv[2]))
    for week, observed in enumerate([13.1, 14.6, 16.0, 17.5]):
        pf.cycle(np.linspace(15, 17, 7) + 2 * week, observed)
        profiles = np.array([lake.temperature for lake in pf.particles])
        with open(f"analysis_week{week}.pkl", "wb") as f:
            pickle.dump(profiles.tolist(), f)
        print(f"  mixing {np.mean([lake.mixing for lake in pf.particles]):.3f}")
    print("digest", hashlib.sha1(profiles.tobytes()).hexdigest()[:16])
    print(f"work {pf.work:.2f}\npath {pf.path:.2f}", file=sys.stderr)


if __name__ == "__main__":
    main()
