"""Random scripts, in the terms that a master sees, and what their tasks compute."""

import hashlib
from collections import Counter
from dataclasses import dataclass, replace

LARGE_BYTES = 8192  # The simulator scales the store's threshold down to this.
PURE_KIND = 2
_SIZES = [20, 20, 20, 300, 1500, 5000, 9000, 30000]


@dataclass(frozen=True)
class Call:
    kind: int
    arguments: bytes
    inputs: tuple
    sizes: tuple
    seconds: float
    prints: bool = False
    raises: bool = False

    @property
    def crashes(self):
        """Some failures take the worker with them, as a timeout or a limit on memory does."""
        return self.raises and self.arguments < b"3"

    @property
    def is_constant(self):
        """Equal calls of the pure kind give equal results, if they read no version."""
        return self.kind == PURE_KIND and max(self.inputs, default=0) <= 0


@dataclass
class Program:
    """Steps are ("call", Call), ("put", bytes), ("drop", version) and ("sync", versions)."""

    steps: list
    window: int
    varies: bool  # Its tasks give another result on every attempt.
    before: "Program | None" = None  # What the user edited into this.

    def __post_init__(self):
        self.earlier = [*self.before.earlier, self.before] if self.before else []
        self.known = self.before.known if self.before else {}  # The job's calls, by name.
        self.calls = {}  # By ticket.
        self.names = {}  # By version: what it is in every edit. A call goes by its ticket's.
        ticket, blob, seen, constants = 1, 0, Counter(), {}
        for index, (step, item) in enumerate(self.steps):
            if step == "put":
                blob -= 1
                self.names[blob] = hashlib.sha1(item).hexdigest()
            elif step == "call":
                inputs = [constants.get(version) or self.names[version] for version in item.inputs]
                content = repr((item.kind, item.arguments, inputs, len(item.sizes)))
                seen[content] += 1
                name = hashlib.sha1(f"{content} {seen[content]}".encode()).hexdigest()
                if item.is_constant:
                    first = self.known.setdefault(content, item)
                    item = replace(first, inputs=item.inputs, raises=False)
                    constants |= {ticket + at: (content, at) for at in range(1 + len(item.sizes))}
                # Equal calls may do different things, but the nth of them always does the same.
                call = replace(self.known.setdefault(name, item), inputs=item.inputs)
                self.steps[index], self.calls[ticket] = (step, call), call
                self.names.update({ticket + at: (name, at) for at in range(1 + len(call.sizes))})
                ticket += 1 + len(call.sizes)
        self.constants = set(constants)  # Versions.
        self.versions = {name: version for version, name in self.names.items()}
        self._some_repeat = len((self.earlier or [self])[0].steps) % 2

    def report(self, ticket):
        return b"report " + self.names[ticket][0][:8].encode()

    def salt(self, call, random):
        """In half of the programs that vary, most calls are repeatable, given their inputs."""
        repeatable = not self.varies or (self._some_repeat and call.kind == 0)
        salt = b"" if repeatable else random.randbytes(8)
        return b"" if call.is_constant else salt

    def sequential(self):
        """Return each version's value, or the ticket of the failure that prevents it."""
        values, blob, ticket = {}, 0, 1
        for step, item in self.steps:
            if step == "put":
                blob -= 1
                values[blob] = item
            elif step == "call":
                inputs = [values[version] for version in item.inputs]
                causes = [value for value in inputs if isinstance(value, int)]
                cause = min(causes, default=ticket if item.raises else 0)
                outputs = [cause] * len(item.sizes) if cause else compute(item, inputs, b"")
                values[ticket] = cause
                values.update(enumerate(outputs, ticket + 1))
                ticket += 1 + len(item.sizes)
        return values


def compute(call, inputs, salt):
    digest = hashlib.blake2b(call.arguments + salt + b"".join(value[:20] for value in inputs))
    seeds = (hashlib.sha1(digest.digest() + bytes([i])).digest() for i in range(len(call.sizes)))
    return [(seed * (size // 20 + 1))[:size] for seed, size in zip(seeds, call.sizes, strict=True)]


def generate(random, length, variables):
    steps, held, ticket, blob = [], {}, 1, 0
    scale = random.choice([0.0005, 0.005, 0.05, 0.3])
    sync_rate, raise_rate = random.choice([0, 0.01, 0.1]), random.choice([0, 0, 0.01])
    stickiness, focus = random.choice([0, 0.7, 0.95]), 0

    def assign(variable, version):
        if variable in held:
            steps.append(("drop", held[variable]))
        held[variable] = version

    for number in range(length):
        if random.random() > stickiness:
            focus = random.randrange(variables)
        if random.random() < 0.05:
            blob -= 1
            steps.append(("put", random.randbytes(random.choice(_SIZES))))
            assign(random.randrange(variables), blob)
        others = random.choices(range(variables), k=random.choice([0, 0, 0, 1, 3]))
        read = [focus, *others] if random.random() < 0.8 else others
        written = [focus, *random.choices(range(variables), k=random.choice([0, 0, 0, 1]))]
        kind = random.choice([0, 0, 0, 0, 1, 2])
        call = Call(
            kind,
            b"%d" % (number % 7),  # Equal calls must stay distinct tasks.
            tuple(held[variable] for variable in read if variable in held),
            tuple(random.choice(_SIZES) for _ in written),
            scale * (30 if random.random() < 0.02 else random.expovariate(1)),
            prints=random.random() < 0.1,
            raises=random.random() < raise_rate,
        )
        steps.append(("call", call))
        for version, variable in enumerate(written, ticket + 1):
            assign(variable, version)
        ticket += 1 + len(written)
        if random.random() < sync_rate:
            steps.append(("sync", random.sample(list(held.values()), min(len(held), 2))))
    steps.append(("sync", list(held.values())))
    return Program(steps, random.choice([500, 5000, 10**9]), varies=random.random() < 0.5)


def generate_coupled(random, slots):
    """Return a ring of members whose steps each read their neighbours' edges."""
    width = random.choice([2, min(slots, 12), min(slots + 3, 12)])
    seconds, raise_rate = random.choice([0.005, 0.1, 0.2]), random.choice([0, 0, 0.004])
    steps, ticket, row = [], 1, [()] * width
    sizes = random.choice(_SIZES), random.choice(_SIZES[:-2])  # A state, and its edge.
    for number in range(min(60, 240 // width)):
        made = []
        for member in range(width):
            edges = row[member - 1][1:] + row[(member + 1) % width][1:]
            call = Call(
                random.choice([0] * 40 + [1, 1, 2]),
                b"%d" % number,
                row[member][:1] + edges,
                sizes if random.random() > 0.01 else tuple(random.choices(_SIZES, k=2)),
                seconds * (20 if random.random() < 0.01 else random.uniform(0.8, 1.2)),
                prints=random.random() < 0.05,
                raises=random.random() < raise_rate,
            )
            steps.append(("call", call))
            made.append((ticket + 1, ticket + 2))
            ticket += 3
        steps += [("drop", v) for pair in row for v in pair if random.random() > 0.03]
        row = made
        if random.random() < 0.03:
            steps.append(("sync", list(random.choice(row))))
    steps.append(("sync", [version for pair in row for version in pair]))
    return Program(steps, random.choice([20_000, 10**9]), varies=random.random() < 0.5)
