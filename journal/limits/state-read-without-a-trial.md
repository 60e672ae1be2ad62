# State that is read only where no trial looked

## The pair

```python
import ctypes, subprocess, sys
from tessel import task

SOURCE = """static double field;
double run(double forcing, double beta) { return field = forcing + beta * field; }"""
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", "model.so"], input=SOURCE, text=True)
model = ctypes.CDLL("./model.so")
model.run.argtypes, model.run.restype = [ctypes.c_double] * 2, ctypes.c_double
BETA = float(sys.argv[1])


@task
def run(member):
    print("ran", member, file=sys.stderr)
    return model.run(member, BETA * (member == 9))


print([run(member) for member in range(1, 12)])
```

With the argument 0 this is a plain ensemble: each call overwrites the model's field, as nearly every Fortran model does with its work
arrays. With 0.5, member 9 alone starts from what member 8 left.

| Argument | Member 9, line by line | Under Tessel | Calls that ran |
| --- | --- | --- | --- |
| 0 | 9.0 | 9.0 | All once, and member 2 twice |
| 0.5 | 13.0 | 9.0 | The same |

Each ran five times, on 2, 4 and 8 slots, with the same result. In both, member 9 starts from a field of 0, runs the same instructions,
reads and writes the same addresses, returns the same value and leaves the same bytes. One argument differs, but every member of an
ensemble has arguments that no other had. So neither watching memory nor following branches tells them apart.

## What would find it

**Running every call twice would find it**, the second time from the state that the call before it left. The second runs could be
parallel, so this is not a case that no rule can catch. But that rule doubles the CPU time of every ensemble whose model has a work
array, which is to take half of its cluster. This limit is a choice of cost.

| Option | Why not, or why |
| --- | --- |
| A trial for every call | Twice the CPU, and each call's state has to be stored and sent. |
| Start each call from its worker's last state, or from poisoned memory | One run has nothing to be compared with. The wrong answer would then vary, too. |
| Trap reads before writes, by page | The plain twin reads first too, and a page holds many variables. |
| **Try a line's first calls, and those after 32, 64, 128 and so on** | Chosen. About ten more runs for a line of 16,000 calls. |

Calls are chosen by their number, never by time, so the result is the same in every run.
`--check` finds it, for a model and for a cached object. The open bugs' tests show that with `model_reads_state_in_one_call` and
`cache_is_read_in_one_call`.

## The script as the reader

The script gets a model's state, or is refused. There are three exceptions, each with a plain twin.

- The state cannot be sent, trials made the same with and without it, and the script calls only the tasks' routines. It is then one more
  call with no trial, and the pair above applies. The twin is a control run after an ensemble whose model uses FFTW or a BLAS.
- The same holds for any routine if the state is in a library that the model needs. The twin is a script that reads its outputs through
  the site's I/O library with which tasks wrote them, as in the test `a-sites-library-keeps-its-own-state`. A stricter rule was
  built, and refused that test. The next pair shows that the library's own accesses do not tell them apart.
- An installed package runs a library that the model needs too, whose state has pointers, and no call has depended on it. The twin is
  `np.dot` where NumPy and the model use a site's one OpenBLAS. `package_reads_models_buffer` prints 0 for 5. With `look(0)` it is
  right, and runs the same instructions on the same addresses. The state cannot be given: it leads into a worker's own mappings, or
  would overwrite what the package has set up. To refuse the one is to refuse the other.
