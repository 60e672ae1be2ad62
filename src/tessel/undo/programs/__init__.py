"""Programs that the script waits for, as recorded calls.

A resume undoes what a program did to files. So that it need not run again, one that ends with
status 0 is *recorded*: what it found, what it left and what it printed. The nth equal command of a
later run is *replayed*, if all that it found is the same. Any other program just runs, which is
always right. So whatever is in doubt is not recorded.

hooks      where `subprocess` and `os.system` start programs and wait for them
commands   what makes two commands equal
inputs     what a program finds on its standard input
streams    its output, which `relay` copies as it passes
uses       what the observer saw it do
outputs    keeping the files that it left, and putting them back
recorder   deciding what is recorded and replayed
"""

from tessel.undo.programs.hooks import install, saw_signal

__all__ = ["install", "saw_signal"]
