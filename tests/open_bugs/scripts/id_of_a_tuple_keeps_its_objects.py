#: Wrong answers
#: After `id` of a tuple whose numbers and strings have all come from tasks, or that has none, its objects live until the script
#: ends, so their `__del__` runs late. Close such objects with a method or a `with` block.
#: Shows: closed: False
"""The check of `id` keeps the tuple, to compare it with later ones."""

from tessel import sync, task

closed = []


class Model:
    def __del__(self):
        closed.append(True)


@task
def label(number):
    return f"member {number}"


pair = Model(), sync(label(1))
address = id(pair)
del pair
print("closed:", bool(closed))
