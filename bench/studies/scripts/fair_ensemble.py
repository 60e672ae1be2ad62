"""FaIR, 1850 to 2100: SIZE batches of 25 perturbed configurations, constrained by warming so far."""

import hashlib
import sys

import numpy as np
from fair import FAIR
from fair.interface import fill, initialise
from fair.io import read_properties
from tessel import task

GASES = ["CO2", "CH4", "N2O"]
SCENARIOS = {"low": -0.02, "middle": 0.0, "high": 0.012}  # Growth of emissions after 2025.
CONFIGS = 25


@task
def run_batch(seed, batch):
    random = np.random.default_rng([seed, batch])
    f = FAIR(ch4_method="thornhill2021")
    f.define_time(1850, 2100, 0.25)
    f.define_scenarios(list(SCENARIOS))
    f.define_configs(list(range(CONFIGS)))
    species, properties = read_properties(species=GASES)
    properties["CO2"]["input_mode"] = "emissions"
    f.define_species(species, properties)
    f.allocate()
    f.fill_species_configs()
    years = f.timepoints
    for scenario, growth in SCENARIOS.items():
        shape = np.exp(np.where(years < 2025, 0.022, growth) * (years - 2025))[:, None]
        for gas, today in zip(GASES, (40.0, 380.0, 11.0)):
            fill(f.emissions, today * shape, scenario=scenario, specie=gas)
    configs = f.climate_configs
    fill(configs["ocean_heat_capacity"], random.lognormal(np.log([4, 15, 90]), 0.2, (CONFIGS, 3)))
    fill(
        configs["ocean_heat_transfer"], random.lognormal(np.log([1.2, 2, 0.8]), 0.25, (CONFIGS, 3))
    )
    fill(configs["deep_ocean_efficacy"], random.uniform(1.0, 1.5, CONFIGS))
    initialise(f.concentration, f.species_configs["baseline_concentration"])
    for field in (f.forcing, f.temperature, f.cumulative_emissions, f.airborne_emissions):
        initialise(field, 0)
    f.run(progress=False)
    return f.temperature.sel(layer=0).isel(timebounds=slice(None, None, 4))


def report(batches):
    warming = np.concatenate([batch.values for batch in batches], axis=2)
    kept = warming[:, :, np.abs(warming[170, 1] - 1.2) < 0.3]
    print(kept.shape[2], "kept; median in 2100:", np.median(kept[-1], axis=1).round(3))
    print(hashlib.sha256(warming.tobytes()).hexdigest()[:16])


if __name__ == "__main__":
    size, seed = map(int, sys.argv[1:3])
    report([run_batch(seed, batch) for batch in range(size)])
