"""Draw the share of ideal speed against task length, for Tessel beside the peers."""

import argparse
import json
import re
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

# Each runtime's label, colour and marker. Markers keep the lines apart without their colours.
RUNTIMES = {
    "tessel": ("Tessel, 4 nodes x 4", "#0072b2", "o"),
    "ray-single": ("Ray, 1 node x 16", "#d55e00", "s"),
    "dask": ("Dask, 16 processes", "#009e73", "^"),
    "parsl": ("Parsl, 4 pools x 4", "#cc79a7", "v"),
}

Curve = dict[int, dict[str, float]]  # For each task length in ms: min, median and max.


def read_curves(files: list[Path]) -> dict[str, Curve]:
    """A later line replaces an earlier one for the same runtime and case."""
    curves: dict[str, Curve] = defaultdict(dict)
    for file in files:
        for text in filter(str.strip, file.read_text().splitlines()):
            line = json.loads(text)
            case = re.fullmatch(r"ensemble-(\d+)ms", line["case"])
            if case and "efficiency_pct" in line:
                curves[line["peer"]][int(case[1])] = line["efficiency_pct"]
    return curves


def draw(curves: dict[str, Curve], output: Path) -> None:
    plt.rcParams["svg.hashsalt"] = "tessel"  # The same figures give the same file.
    figure, axes = plt.subplots(figsize=(7, 4.2), layout="constrained")
    for name, (label, colour, marker) in RUNTIMES.items():
        lengths = sorted(curves[name])
        low, median, high = (
            [curves[name][length][part] for length in lengths] for part in ("min", "median", "max")
        )
        width = 2.5 if name == "tessel" else 1.3
        axes.plot(lengths, median, color=colour, marker=marker, linewidth=width, label=label)
        axes.fill_between(lengths, low, high, color=colour, alpha=0.15, linewidth=0)
    ticks = sorted({length for curve in curves.values() for length in curve})
    axes.set(xscale="log", ylim=(0, 102), xlabel="Task length", ylabel="Share of ideal speed, %")
    axes.set_xticks(ticks, [f"{length} ms" for length in ticks])
    axes.minorticks_off()
    axes.set_title("64 chains with 80 kB states on 16 slots: median and range", loc="left")
    axes.grid(alpha=0.3)
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(loc="lower right", frameon=False)
    figure.savefig(output, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser("python -m bench.plot", description=__doc__)
    parser.add_argument("files", nargs="+", type=Path, help="JSON lines from bench and the peers")
    parser.add_argument("--output", type=Path, default=Path("docs/efficiency.svg"))
    given = parser.parse_args()
    try:
        curves = read_curves(given.files)
    except (OSError, ValueError, KeyError) as error:
        parser.error(f"cannot read the results: {error!r}")
    if missing := [name for name in RUNTIMES if name not in curves]:
        parser.error(f"the files have no ensemble results for {', '.join(missing)}")
    draw(curves, given.output)


if __name__ == "__main__":
    main()
