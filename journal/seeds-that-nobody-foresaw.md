# Seeds that nobody foresaw

Three scripts showed draws that ignored a seed, with status 0: a seed at a prompt before `import tessel`, one inside a library's routine in
a task, and one in a library that only tasks import. In each, a seeding counted only if Tessel had read it in the user's text.

## Before the import

| Option | Outcome |
| --- | --- |
| Count every generator as seeded under an unknown host | Lost. pytest loads `random` first, so each unseeded draw in a tested task would be refused. |
| Read the state | Python's two mixing passes can be undone, and a chosen key then repeats. NumPy keeps its entropy until `seed` is called. |
| Also run Python's generator backwards | Lost. Nothing marks the first state, so one that has been drawn from just counts as seeded. |

The state cannot show a restored state or a key of 2.5 kB. So the text must agree. Where there is none, as at a prompt, a generator that was
loaded first counts as seeded. That refuses `import random; import tessel` there, if a task draws without a seed.

## Libraries' generators

Each process finds them at the import: objects by their class, and hidden ones by calling a compiled seeding function three times in a fork.
Tasks and the script tell what they drew and seeded, and those events are judged in program order.

| Option | Why it lost |
| --- | --- |
| Stop at any seeding that was not foreseen | It stops ensembles whose members all seed, and after which nobody draws. |
| Import the task's library in the script | Other lines' first calls would then run there, which is what a late import of PyTorch avoids. |
| Ask each generator for its state | 14 us for each of SymPy's three, against 0.3 in place. With it, two right PyTorch scripts were refused for draws. |

The same rule refuses a task's draw from a generator that its library seeds as it is imported, or that a routine has seeded in the script.

A compiled routine that seeds its own variables, with no call through Python, is not heard. See `limits/` on a library's private state.

Finding generators adds 0.03 s to pandas' import of 0.54 s, 0.05 s to Polars' and 0.13 s to PyTorch's 1.9 s (one run, on a busy machine).
Each call and task pays 0.2 to 2 us for each generator. Twenty science libraries together have six.
