"""The script ignores a signal and lowers its priority, and a task looks at both."""

import os
import signal

from tessel import task


@task
def look():
    return signal.getsignal(signal.SIGUSR1) == signal.SIG_IGN, os.nice(0)


signal.signal(signal.SIGUSR1, signal.SIG_IGN)
os.nice(1)
print(look())
