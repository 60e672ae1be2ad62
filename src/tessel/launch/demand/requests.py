"""The user's options for sbatch."""

import re
import shlex

from tessel.net.cluster import Supply
from tessel.system.errors import ClusterError

#: What Tessel must decide itself: each option's letter, if it has one, and why.
_OURS = {
    "job-name": ("J", "Tessel finds its allocations by their name"),
    "chdir": ("D", "tasks run in the script's folder"),
    "array": ("a", "use --max-nodes for more nodes"),
    "clusters": ("M", "the nodes must share this machine's file system"),
    "wait": ("W", "`tessel run` waits for the job in any case"),
    "no-kill": ("k", "Tessel decides that by the allocation's size"),
    "requeue": ("", "an allocation that ends is replaced"),
    "wrap": ("", "Tessel writes the batch script"),
    "test-only": ("", "no node would ever start"),
}
_SIZING = (
    *(("cpus-per-task", "c"), ("ntasks", "n"), ("oversubscribe", "s"), ("exclusive", "")),
    *(("ntasks-per-node", ""), ("cpus-per-gpu", ""), ("mincpus", "")),
)


def parse(text: str, max_nodes: int) -> Supply:
    try:
        words = shlex.split(text)
    except ValueError as error:
        raise ClusterError(f"--slurm cannot be split into options: {error}") from None
    if ":" in words or (words and not words[0].startswith("-")):
        raise ClusterError(
            f'--slurm takes sbatch\'s options for one kind of node, such as "-p compute -t 2:00:00"'
            f", and not {text!r}"
        )
    for name, (letter, reason) in _OURS.items():
        if _values(words, name, letter):
            short = f" (-{letter})" if letter else ""
            raise ClusterError(f"leave --{name}{short} out of --slurm: {reason}")
    count = ["1", *_values(words, "nodes", "N")][-1]
    if not (count.isdecimal() and 1 <= int(count) <= max_nodes):
        raise ClusterError(
            "-N in --slurm is the size of one allocation, so it must be a number from 1 to"
            f" --max-nodes ({max_nodes}), not {count!r}"
        )
    if not any(_values(words, *option) for option in _SIZING):
        words.insert(0, "--exclusive")  # Or many sites would grant one core of each node.
    for warning in _values(words, "signal", "")[-1:]:  # Sent to every process, it would end tasks.
        words.append("--signal=B:USR1" + "".join(warning.partition("@")[1:]))
    return Supply(words, max_nodes, int(count))


def _values(words: list[str], name: str, letter: str) -> list[str]:
    """Return what follows each use of an option. sbatch takes the start of its name too."""
    starts = "|".join(name[:length] for length in range(1, len(name) + 1))
    pattern = re.compile(f"--(?:{starts})(?:=|$)" + (f"|-{letter}" if letter else ""))
    return [
        word[match.end() :] or following
        for word, following in zip(words, [*words[1:], ""], strict=False)
        if (match := pattern.match(word))
    ]
