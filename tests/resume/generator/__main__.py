"""Tries many seeds: python -m tests.resume.generator FIRST END [--jobs N] [--keep FOLDER]

With --losses, as root, it checks that no bytes vanish.
"""

import argparse
import os
import shutil
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from tests.resume.generator.histories import make_history
from tests.resume.generator.losses import LossTrial
from tests.resume.generator.scripts import make_plan
from tests.resume.generator.trials import Trial, Verdict
from tests.support.clusters import running_cluster


def try_seed(cluster, keep, losses, seed):
    trial, make = (LossTrial, make_history) if losses else (Trial, make_plan)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        try:
            verdict = trial(make(seed), Path(root).resolve(), cluster).run()
        except AssertionError as error:
            verdict = Verdict("unjudged", str(error))
        if keep and verdict.word != "right":
            kept = keep / f"{verdict.word}-{seed}"
            shutil.copytree(root, kept, symlinks=True, ignore=shutil.ignore_patterns("home*"))
            (kept / "verdict").write_text(verdict.detail)
        return verdict


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("end", type=int)
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--keep", type=Path, help="copy what is not right here")
    parser.add_argument("--losses", action="store_true", help="play histories: see losses.py")
    options, words, tasks = parser.parse_args(), Counter(), Counter()
    seeds = range(options.first, options.end)
    with (
        tempfile.TemporaryDirectory() as folder,
        running_cluster(folder, slots=options.jobs) as cluster,
        ProcessPoolExecutor(options.jobs) as pool,
    ):
        verdicts = pool.map(partial(try_seed, cluster, options.keep, options.losses), seeds)
        for seed, verdict in zip(seeds, verdicts, strict=True):
            words[verdict.word] += 1
            if verdict.word != "right":
                print(seed, verdict.word, verdict.detail.partition("\n")[0], flush=True)
            elif verdict.report:
                tasks.update({name: verdict.report[name] for name in ("executed", "skipped")})
    print(dict(words), "tasks of the last runs:", dict(tasks))
    return words["right"] != len(seeds)


if __name__ == "__main__":
    raise SystemExit(main())
