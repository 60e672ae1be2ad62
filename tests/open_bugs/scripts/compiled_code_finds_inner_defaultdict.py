#: Correct scripts that are refused
#: Compiled code in the script, such as msgspec's, reads a `defaultdict` inside one of your objects after tasks'
#: look-ups have added keys to it. Take the table's `len` first.
#: Shows: that compiled code reads in this line
"""A task adds a key, and the script hands the table's owner to an encoder."""

import collections
import dataclasses

import msgspec

from tessel import task


@dataclasses.dataclass
class Config:
    table: dict


@task
def look(config, region):
    return config.table[region]


config = Config(collections.defaultdict(float, europe=4.0))
print(look(config, "asia"), msgspec.json.encode(config))
