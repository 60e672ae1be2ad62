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
