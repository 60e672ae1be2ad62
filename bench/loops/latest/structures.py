"""Structural engineer: 64 designs, each mesh refined until the stress converges; classes and a csv writer.

Work 1926 s, critical path 51 s, achievable on 32 slots 60.2 s.
"""

import csv, math, os, random, time
from tessel import task

SCALE = float(os.environ.get("SCALE", "1"))


class Bracket:
    def __init__(self, thickness, radius):
        self.thickness, self.radius, self.history = thickness, radius, []

    @task
    def solve(self, level):
        r = random.Random(f"{self.thickness} {self.radius}")
        c = r.uniform(0.1, 0.8)
        time.sleep(r.uniform(0.9, 2.45) * (level + 1) * SCALE)
        return 900 / self.thickness * (1 + 1 / math.sqrt(self.radius)) * (1 - c / 3**level)

    def converge(self, tol=0.01):
        for level in range(8):
            self.history.append(self.solve(level))
            if level and abs(self.history[-1] - self.history[-2]) < tol * self.history[-1]:
                return self.history[-1]
        raise RuntimeError("mesh did not converge")


def main():
    best = None
    with open("designs.csv", "w", newline="") as f:
        w = csv.writer(f)
        w.writerow(["t", "r", "meshes", "stress"])
        for t in range(3, 11):
            for r in range(1, 9):
                b = Bracket(t, r)
                stress = b.converge()
                w.writerow([t, r, len(b.history), round(stress, 2)])
                f.flush()
                mass = t * (40 + r)
                print("t=%d r=%d %7.1f MPa %s" % (t, r, stress, "ok" if stress < 235 else "YIELDS"))
                if stress < 235 and (best is None or mass < best[0]):
                    best = mass, t, r
    print("lightest:", best)


if __name__ == "__main__":
    main()
