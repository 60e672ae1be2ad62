"""What makes these scripts benchmarks: their options, and the sleeps that stand for computing."""

import argparse
import random

_parser = argparse.ArgumentParser()
_parser.add_argument("--size", type=int, default=4, help="members, or candidates a generation")
_parser.add_argument("--steps", type=int, default=3, help="years, or the most generations")
_parser.add_argument("--seed", type=int, default=0)
_parser.add_argument("--scale", type=float, default=1.0, help="multiplies every sleep")
options = _parser.parse_args


def full_seconds(median, seed, member, step):
    """Some members are slow throughout, and a few steps take up to 12 times their usual time."""
    slowness = random.Random(f"{seed} {member}").lognormvariate(0, 0.35)
    luck = random.Random(f"{seed} {member} {step}")
    return median * slowness * luck.lognormvariate(0, 0.2) * min(luck.paretovariate(2) / 1.4, 12)


def seconds(args, median, member, step):
    return args.scale * full_seconds(median, args.seed, member, step)
