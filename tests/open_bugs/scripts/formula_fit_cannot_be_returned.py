#: Hangs, crashes, stopped jobs and slowness
#: A task cannot return a statsmodels fit of a formula. Return its figures.
#: Shows: CannotTravel
# needs statsmodels
"""A task cannot return a statsmodels formula's fit, though it pickles. Needs statsmodels.

It passes with `sm.OLS(df.temp, sm.add_constant(df.ghg))` for the formula.
"""

import numpy as np
import pandas as pd
import statsmodels.api as sm

from tessel import task


@task
def regress(df):
    return sm.formula.ols("temp ~ ghg", data=df).fit()


ghg = np.linspace(0, 1.5, 40)
print(regress(pd.DataFrame({"ghg": ghg, "temp": 0.5 * ghg + np.sin(9 * ghg)})).params)
