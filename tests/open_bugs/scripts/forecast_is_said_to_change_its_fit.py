#: Correct scripts that are refused
#: A forecast from a statsmodels fit is refused as a change. Declare it `ReadWrite`.
#: Shows: changed its argument `fit`
# needs statsmodels
"""A task that forecasts from an ARIMA fit is refused for having changed it. Needs statsmodels.

It passes with `copy.deepcopy(fit).forecast`.
"""

import copy

import numpy as np
import pandas as pd
from statsmodels.tsa.arima.model import ARIMA

from tessel import task


@task
def outlook(fit, months):
    return fit.forecast(months).tolist()


fit = ARIMA(pd.Series(np.random.default_rng(0).normal(size=40)), order=(1, 0, 0)).fit()
print([outlook(fit, months) for months in (1, 3)])
