"""Describes how a run's output and files differ from the oracle's."""


def unlike_output(run, text, true_text, *, is_whole):
    """A run that was stopped has only a start, and perhaps half of a line."""
    lines = (text if is_whole else text.rpartition("\n")[0]).splitlines()
    true = true_text.splitlines()
    if lines != (true if is_whole else true[: len(lines)]):
        pairs = enumerate(zip([*lines, "the end"], [*true, "the end"], strict=False))
        at, (got, wanted) = next((at, pair) for at, pair in pairs if pair[0] != pair[1])
        yield f"line {at + 1} of run {run} is {got[:200]!r}, not {wanted[:200]!r}"


def unlike_files(files, true, comparable):
    for path in sorted({*true, *files}):
        got, wanted = files.get(path, "absent"), true.get(path, "absent")
        if comparable(got) != comparable(wanted):
            yield f"{path} ends as {got[-200:]!r}, not {wanted[-200:]!r}"
