"""A made-up library that keeps its parameters in a frame, and in a table that it makes late."""

import types

import pandas as pd

RATES = pd.DataFrame({"melt": [0.0, 1.0], "site": ["a", "b"]})
plan = None


def start(sites):
    global plan
    plan = {"first": types.SimpleNamespace(sites=sites)}
    return sites


class Run:
    def fit(self, value):
        RATES.loc[0, "melt"] = plan["first"].sites = value
        return value

    def show(self):
        return repr((RATES.groupby("site").melt.sum().tolist(), plan))
