"""Fragility of a dam embankment: each ground motion at several intensities."""

from __future__ import annotations

import argparse
import csv
import os
import time
from dataclasses import asdict, dataclass

import numpy as np
from scipy.optimize import curve_fit
from scipy.stats import norm
from tessel import task


class NoConvergence(RuntimeError):
    pass


@dataclass(frozen=True)
class Case:
    record: int
    pga: float
    yield_acc: float


@dataclass
class Response:
    slip_cm: float
    peak_velocity: float


@task(memory="200MB")
def newmark(case: Case, dt: float = 0.02) -> Response:
    rng = np.random.default_rng([case.record, int(case.pga * 100)])
    cost = rng.uniform(0.5, 5.0) + (1.0 if dt < 0.02 else 0.0)
    time.sleep(cost * float(os.environ.get("SLEEP_SCALE", "1")))
    if dt >= 0.02 and rng.random() < 0.06:
        raise NoConvergence(f"record {case.record} at {case.pga:.1f} g")
    acc = np.convolve(np.random.default_rng(case.record).normal(size=600), np.hanning(15), "same")
    acc *= case.pga / np.abs(acc).max()
    v = slip = peak = 0.0
    for a in np.repeat(acc, round(0.02 / dt)):
        v = max(0.0, v + 9.81 * (a - case.yield_acc) * dt)
        slip, peak = slip + v * dt, max(peak, v)
    return Response(float(100 * slip), float(peak))


class Study:
    def __init__(self, records: int, limit: float):
        self.levels = [0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 1.0]
        self.records, self.limit = records, limit
        self.failures = dict.fromkeys(self.levels, 0)
        self.reruns = 0

    def analyse(self, case: Case) -> Response:
        try:
            return newmark(case)
        except NoConvergence as problem:
            print(f"no convergence: {problem}; halving the step")
            self.reruns += 1
            return newmark(case, dt=0.01)

    def run(self, path: str) -> None:
        strengths = np.random.default_rng(3).lognormal(np.log(0.15), 0.25, self.records)
        with open(path, "w", newline="") as f:
            writer = csv.DictWriter(f, ["record", "pga", "yield_acc", "slip_cm", "peak_velocity"])
            writer.writeheader()
            for record, ky in enumerate(strengths):
                for pga in self.levels:
                    case = Case(record, pga, float(ky))
                    response = self.analyse(case)
                    writer.writerow({**asdict(case), **vars(response)})
                    self.failures[pga] += response.slip_cm > self.limit
                f.flush()

    def report(self) -> None:
        p = [self.failures[x] / self.records for x in self.levels]
        (med, beta), _ = curve_fit(
            lambda x, m, b: norm.cdf(np.log(x / m) / b), self.levels, p, [0.5, 0.4]
        )
        print(self.failures)
        print(f"median {med:.3f} g, dispersion {beta:.3f}, {self.reruns} reruns")


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--records", type=int, default=75)
    parser.add_argument("--limit", type=float, default=30.0)
    args = parser.parse_args()
    study = Study(args.records, args.limit)
    study.run("responses.csv")
    study.report()
