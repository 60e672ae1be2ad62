"""A user's edits between two runs: calls are changed, inserted, repeated, removed and moved."""

from dataclasses import dataclass, replace

from tests.simulator.program import Call, Program


@dataclass
class _Step:
    """Its versions are labels, which stay the same when the step moves."""

    kind: str
    item: object
    uses: list
    makes: list


def edited(program, random):
    """Return a program after a few edits, or one that came before it."""
    if program.earlier and random.random() < 0.25:
        return random.choice(program.earlier)
    steps, dropped = _take_apart(program)
    for _ in range(random.choice([1, 1, 3, 30])):
        at = random.choice([i for i, step in enumerate(steps) if step.kind == "call"])
        random.choice([_change, _insert, _repeat, _remove, _move, _move])(steps, at, random)
    return Program(_put_together(steps, dropped), program.window, program.varies, program)


def _change(steps, at, random):
    call = steps[at].item
    steps[at].item = replace(call, arguments=call.arguments + random.randbytes(4))


def _insert(steps, at, random):
    """The new call may read what the script used to drop, or what was never stored."""
    made = [label for step in steps[:at] for label in step.makes]
    uses = random.sample(made, min(len(made), random.choice([0, 1, 2])))
    call = Call(0, b"9" + random.randbytes(4), (), (20,), 0.001, prints=random.random() < 0.3)
    new = _Step("call", call, uses, [object()])
    steps[at:at] = [new, _Step("sync", None, new.makes[:], [])][: random.choice([1, 2])]


def _repeat(steps, at, random):
    constants = [i for i, one in enumerate(steps) if one.kind == "call" and one.item.is_constant]
    at = random.choice([at, random.choice(constants or [at])])
    step = steps[at]
    steps.insert(at, _Step("call", step.item, step.uses[:], [object() for _ in step.makes]))


def _remove(steps, at, random):
    if sum(step.kind == "call" for step in steps) > 1:
        gone = steps.pop(at).makes
        for step in steps:
            step.uses = [label for label in step.uses if label not in gone]


def _move(steps, at, random):
    moved = steps.pop(at)
    makers = [i for i, step in enumerate(steps) if set(step.makes) & set(moved.uses)]
    users = [i for i, step in enumerate(steps) if set(step.uses) & set(moved.makes)]
    steps.insert(random.randint(max(makers, default=-1) + 1, min(users, default=len(steps))), moved)


def _take_apart(program):
    steps, dropped, ticket, blob = [], set(), 1, 0
    for kind, item in program.steps:
        if kind == "call":
            end = ticket + 1 + len(item.sizes)
            steps.append(_Step(kind, item, list(item.inputs), list(range(ticket + 1, end))))
            ticket = end
        elif kind == "put":
            blob -= 1
            steps.append(_Step(kind, item, [], [blob]))
        elif kind == "sync":
            steps.append(_Step(kind, None, list(item), []))
        else:
            dropped.add(item)
    return steps, dropped


def _put_together(steps, dropped):
    """Number the versions anew. Each that the script drops goes after its last use."""
    last = {label: step for step in steps for label in (*step.makes, *step.uses)}
    numbers, result, ticket, blob = {}, [], 1, 0
    for step in steps:
        uses = [numbers[label] for label in step.uses]
        if step.kind == "call":
            result.append(("call", replace(step.item, inputs=tuple(uses))))
            numbers.update({label: at for at, label in enumerate(step.makes, ticket + 1)})
            ticket += 1 + len(step.makes)
        elif step.kind == "put":
            result.append(("put", step.item))
            numbers[step.makes[0]] = blob = blob - 1
        else:
            result.append(("sync", uses))
        for label in dict.fromkeys((*step.uses, *step.makes)):
            if last[label] is step and (label in dropped or type(label) is object):
                result.append(("drop", numbers[label]))
    return result
