import sys

import twins
import scipy_calibration as study

if __name__ == "__main__":
    with twins.workers() as run:
        study.calibrate(
            *map(int, sys.argv[1:3]), lambda function, points: run(function, [(x,) for x in points])
        )
