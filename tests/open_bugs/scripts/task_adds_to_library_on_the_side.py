#: Wrong answers
#: A routine in a task adds an entry to an installed library, or first sets one of its options, on the side. That stays
#: in the worker. Make the change in the script.
#: Shows: another stdout: exit status 0
"""A task registers a resolver through an object that it is given."""

from omegaconf import OmegaConf

from tessel import task


@task
def prepare(library):
    library.register_new_resolver("twice", float)
    return len("twice")


print(int(prepare(OmegaConf)), OmegaConf.has_resolver("twice"))
