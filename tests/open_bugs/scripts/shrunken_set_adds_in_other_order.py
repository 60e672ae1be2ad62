#: Wrong answers
#: A set of numbers that was once larger reaches a task in its order, but what the task adds to it may come in another.
#: Sort it.
#: Shows: (?s)another stdout.*\[8, 1, 2\]
import tessel


@tessel.task
def add(numbers: tessel.ReadWrite[set]):
    numbers.add(8)
    return list(numbers)


numbers = set(range(100))
for number in 0, *range(3, 100):
    numbers.discard(number)
print(add(numbers))
