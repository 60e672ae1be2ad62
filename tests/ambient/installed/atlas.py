"""So many containers that a loop of calls soon leaves them to the kernel."""

ROWS = [[[row, column] for column in range(60)] for row in range(200)]
LIMITS = {"top": 1}


def read():
    return ROWS[77][5][0], LIMITS["top"]
