"""An ensemble whose steps take Pareto-distributed times and read Zipf-popular 1 MB inputs."""

import numpy as np
from stopwatch import Run, pause

import tessel
from tessel import ReadWrite

MEMBERS, INPUTS = 96, 200
STATE_WORDS, INPUT_WORDS = 10_000, 125_000
PARETO_SHAPE, ZIPF_EXPONENT = 1.5, 1.1
LONGEST = 100  # Times the shortest step.


@tessel.task
def make_input(seed, number):
    return np.random.default_rng([seed, number]).random(INPUT_WORDS)


@tessel.task
def advance(state: ReadWrite[np.ndarray], forcing, seconds):
    pause(seconds)
    state *= 0.9
    state += forcing[:STATE_WORDS] + forcing.mean()


run = Run()
random = np.random.default_rng(run.seed)
shape = MEMBERS, run.size
durations = run.seconds * np.minimum(1 + random.pareto(PARETO_SHAPE, shape), LONGEST)
popularity = np.arange(1, INPUTS + 1) ** -ZIPF_EXPONENT
choices = random.choice(INPUTS, shape, p=popularity / popularity.sum())
states = [np.zeros(STATE_WORDS) for _ in range(MEMBERS)]

run.start()
inputs = [make_input(run.seed, number) for number in range(INPUTS)]
for member in range(MEMBERS):
    for choice, seconds in zip(choices[member], durations[member].tolist(), strict=True):
        advance(states[member], inputs[choice], seconds)
tessel.sync(states)
run.stop()
run.rate(INPUTS + durations.size, durations.sum(), durations.sum(axis=1).max())
run.finish(states)
