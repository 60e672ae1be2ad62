#: Correct scripts that are refused
#: A routine in a task changes an installed library on the side, or takes a serial number from it, as NetworkX's do. The
#: job stops, and the same command then waits for that task. Make the change in the script.
#: Shows: a task leaves .*_resolvers.twice changed
"""A task registers a resolver through an object that it is given."""

from omegaconf import OmegaConf

from tessel import task


@task
def prepare(library):
    library.register_new_resolver("twice", float)
    return len("twice")


print(int(prepare(OmegaConf)), OmegaConf.has_resolver("twice"))
