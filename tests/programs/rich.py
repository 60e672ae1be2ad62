"""Seeded programs that add everything else to the simple ones.

They use accumulators, aliases, views, globals, file operations, prints and exceptions, and the
script reads and changes what tasks wrote with no sync. The contract would allow an error for
some of that, but prefers the right result, and these programs demand it.
"""

import re

from tests.programs.simple import PRELUDE, SimpleProgram

MORE = """
LEVEL, SETTINGS = 0, {"rate": 0}
same_items, field, log, row = items, model.field, model.log, b[1]
both = {"a": a, "items": items}

@task
def add(total: Accumulate[object], kind, read=()):
    n = digest(read, LEVEL)
    if kind == "array":
        total += n % 1000 / 7
        total[0] += 0.1
    elif kind == "list":
        total.append(n)
    else:
        total[n % 3] = n

@task
def report(read):
    print("task", digest(read, LEVEL, SETTINGS, table))

@task
def fail(tag, read):
    print("failing", tag)
    raise ValueError(digest(tag, read))

def attempt(operation, *arguments):
    try:
        operation(*arguments)
    except OSError as error:
        print(type(error).__name__)

def append(path, text):
    with open(path, "a") as file:
        file.write(text)

"""

VIEWS = ("a[:2]", "a[1:]", "a[::-1]", "b[0]", "b[1]", "b[:, 2]", "b[1:3, :2]", "b.T", "row")
SAME_DATUM = {
    "row": "b",
    "same_items": "items",
    "field": "model",
    "log": "model",
    "'./f0'": "'f0'",
    "'d1/0'": "'d1'",
}


class RichProgram(SimpleProgram):
    prelude = PRELUDE + MORE
    arrays = (*SimpleProgram.arrays, *VIEWS, "large[5000:]", "field")
    lists = (*SimpleProgram.results, "items", "same_items", "log")
    objects = (*arrays, *lists, "table", "model", "model", "table")
    files = (*SimpleProgram.files, "'./f0'", "'d1/0'")

    def statements(self):
        return super().statements() | {
            self.accumulate: 25,
            self.report: 8,
            self.change_object: 8,
            self.change_global: 5,
            self.look: 6,
            self.file_operation: 10,
            self.branch: 2,
            self.caught_failure: 2,
            self.copy: 2,
            self.rearrange: 4,
        }

    def datum(self, name):
        whole = re.sub(r"^(\w+)[\[.].*", r"\1", name)
        return SAME_DATUM.get(whole, whole)

    def accumulate(self):
        pools = {"array": self.arrays, "list": self.lists, "dict": ["table"]}
        kind = self.pick(pools)
        total = self.pick(pools[kind])
        read = self.pick([name for name in self.objects if self.datum(name) != self.datum(total)])
        return f"add({total}, {kind!r}, {read})"

    def report(self):
        return f"report({self.pick(self.objects, ['both'])})"

    def change_object(self):
        array, tag = self.pick(self.arrays), self.tag()
        whole_changes = [f"change({self.pick(self.objects)}, {tag})", f"model.count = {tag}"]
        return self.pick(whole_changes, [f"{array}[0] = {tag}", f"{array}.fill({tag})"])

    def change_global(self):
        return f"{self.pick(['LEVEL', 'SETTINGS[0]'])} = {self.tag()}"

    def look(self):
        return f"print(digest({self.pick(self.objects, self.files, self.directories, ['both'])}))"

    def file_operation(self):
        first, second = self.pick(self.files), self.pick(self.files)
        operations = [
            f"append, {first}, 'script'",
            f"Path({first}).write_text, '{self.tag()}'",
            f"os.remove, {first}",
            f"os.replace, {first}, {second}",
            f"shutil.copy, {first}, {second}",
            f"shutil.move, {first}, {second}",
            f"os.chmod, {first}, 0o640",
        ]
        return f"attempt({self.pick(operations)})"

    def branch(self):
        return f"if {self.call()}[0] % 2:\n    {self.call()}"

    def caught_failure(self):
        failure = f"fail({self.tag()}, {self.pick(self.objects)})"
        handler = "except ValueError as error:\n    print(error)"
        return f"try:\n    sync(work(0, read={failure}))\n{handler}"

    def rearrange(self):
        """Change which objects are inside which."""
        return self.pick(
            [
                f"both['items'] = {self.pick(self.lists)}",
                f"both['a'] = {self.pick(self.arrays)}",
                f"model.log = {self.pick(self.lists)}",
                f"model.field = {self.pick(self.arrays)}",
                f"row = b[{self.tag() % 4}]",
                f"{self.pick(self.results)} = sync({self.pick(self.results)})",
            ]
        )

    def copy(self):
        return f"{self.pick(self.results)} = put({self.pick(self.lists)})"
