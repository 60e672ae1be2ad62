"""Random programs that mix everyday uses of pending values, with second names and a late error."""

import random

PRELUDE = """
import os, time
from pathlib import Path
import numpy as np
from tessel import ReadWrite, sync, task

class Model:
    def __init__(self, gain): self.gain, self.tas, self.year = gain, np.zeros(3), 0
    def __repr__(self): return f"Model({self.gain}, {self.tas}, {self.year})"
def pause(): time.sleep(float(os.environ.get("PAUSE", 0)))
@task
def field(x):
    pause()
    return np.cos(np.arange(3.0) + np.sum(x))
@task
def score(x): return float(np.sin(np.sum(x)))
@task
def record(x): return {"tas": np.sin(np.arange(3.0) * np.sum(x)), "mean": float(np.mean(x))}
@task
def pair(x): return float(np.sum(x)), np.full(3, np.max(x))
@task
def step(state: ReadWrite[np.ndarray], x): state += np.sin(x)
@task
def tweak(r: ReadWrite[dict], x):
    r["tas"] *= 0.5
    r["mean"] = float(np.mean(x))
@task
def integrate(model: ReadWrite[Model]):
    pause()
    model.tas += np.sin(model.gain)
    model.year += 1

a0, a1, a2 = np.zeros(3), np.ones(3), field(1)
x0, x1, x2 = 0.0, 1.5, score(1)
r0, r1, r2 = record(1), record(2), {"tas": np.ones(3), "mean": 0.0}
m0, m1, m2 = Model(1.0), Model(2.0), Model(3.0)
grid, kept = np.zeros((3, 3)), []
"""
#: In each, A is an array's name, X a number's, R a record's, M a model's, and I an index.
STATEMENTS = """
A = field(A)|A = field(X)|X = score(A)|R = record(A)|X, A = pair(A)|step(A, X)|step(A, A)
tweak(R, X)|integrate(M)|step(grid[I], X)|step(R["tas"], X)|step(M.tas, X)
A = A * 0.5 + X|A = np.tanh(A - A)|A = -A|A = A.copy()|A = np.clip(A, -1, 1)|A = A|X = X
X = X * 0.5 - X / 4|X = float(A.mean())|X = max(X, X)|X = abs(A[I])|X = round(X, 2)
A += X|A *= 0.5|A -= A|X += X|X *= 0.5|grid[I] += A|grid[I, I] += X|A[I] = X|grid[I] = A
A = R["tas"]|X = R["mean"]|A = M.tas|X = M.gain|A = grid[I]|A = A[::-1]|A = A.reshape(3)
R["mean"] = X|R["tas"] = A|R["tas"] += X|R["tas"][I] = X|M.gain = X|M.tas *= 0.5|A.fill(I)
print(A, X)|print(f"{X:.3f} {A} {R['mean']}")|print("%.2f" % X, M.year, R)|print(A is A)
kept.append(X)|kept.append(A)|kept.append(A.sum())|assert X < 1e99|sync(A)|sync(R)
if X > 0: A = A + 1|np.save("fileI", A)|Path("textI").write_text(f"{X}")
"""
ERRORS = ['print(R["pr"])', "X, X = A", "assert X > 1e99, f'only {X}'", "A = A + np.ones(5)"]
ENDING = "print(a0, a1, a2, x0, x1, x2, r0, r1, r2, m0, m1, m2, grid, kept)\n"


def operating_program(seed, length=60, fails=False):
    draw = random.Random(seed)
    choices = STATEMENTS.strip().replace("\n", "|").split("|")
    lines = draw.choices(choices, k=length)
    if fails:
        lines.insert(draw.randrange(length // 2, length), draw.choice(ERRORS))

    def fill(letter, after):
        if letter == "I":
            return str(draw.randrange(3))
        is_name = letter in "AXRM" and not after.isalpha()
        return letter.lower() + str(draw.randrange(3)) if is_name else letter

    filled = ("".join(map(fill, line, line[1:] + " ")) for line in lines)
    return PRELUDE + "\n".join(filled) + "\n" + ENDING
