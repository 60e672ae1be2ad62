from omegaconf import OmegaConf

from tessel import task


@task
def prepare(library):
    library.register_new_resolver("twice", float)
    return len("twice")


print(int(prepare(OmegaConf)), OmegaConf.has_resolver("twice"))
