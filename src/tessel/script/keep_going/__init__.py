"""`tessel run --keep-going`: finishing the calls that do not depend on a failure.

Line by line, the first failure ends the script. Here the script goes *past* it: a loop leaves the
failed turn, and takes the next. So later members are ordinary tasks, which a resume skips.

All that the script does from then on is like any line that has run ahead of a failing call. What it
prints is held back, and its changes of files go back as the run ends, with the first failure. So
which turns are taken is only a guess at what is worth running, and never decides the answer.

run        the run's part: where it passes the failure, and its end
skipper    which loops leave a turn
witnesses  the code that would see that the script has gone on
summary    what the user is told
"""
