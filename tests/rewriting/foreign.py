"""Runs tests that nobody here wrote, with or without the gate, and records how each ended.

    python foreign.py RESULT.json MODULES pytest|unittest ARGUMENT...

MODULES are the dotted names, with commas between, of the packages to load as if they were the
user's own code.
"""

import gc
import importlib.machinery
import json
import sys
import unittest

from tessel.script.gating import gate, loader  # noqa: F401
from tessel.usercode.gating import _hooks

result, modules, runner, *arguments = sys.argv[1:]
outcomes, rewritten = {}, []


def rewrite(packages):
    class Finder:
        def find_spec(self, name, path, target=None):
            if not any(f"{name}.".startswith(f"{package}.") for package in packages):
                return None
            spec = importlib.machinery.PathFinder.find_spec(name, path, target)
            if spec and type(spec.loader) is importlib.machinery.SourceFileLoader:
                spec.loader = loader.Loader(name, spec.origin)
                rewritten.append(name)
            return spec

    _hooks.begin()  # As after a task has written a file, when the gate looks hardest.
    sys.meta_path.insert(0, Finder())


class Recorder:
    def pytest_runtest_logreport(self, report):
        if report.when == "call" or not report.passed:
            outcomes[report.nodeid] = report.outcome


class Result(unittest.TestResult):
    def startTest(self, test):
        super().startTest(test)
        self.problems = len(self.errors) + len(self.failures)

    def stopTest(self, test):
        super().stopTest(test)
        passed = self.problems == len(self.errors) + len(self.failures)
        outcomes[test.id()] = "passed" if passed else "failed"


if modules:
    rewrite(modules.split(","))
if runner == "pytest":
    import pytest

    options = ["-q", "--assert=plain", "-p", "no:cacheprovider", "-p", "no:xdist", "--pyargs"]
    pytest.main([*options, *arguments], plugins=[Recorder()])
else:
    suite = unittest.defaultTestLoader.loadTestsFromNames(arguments)
    gc.freeze()  # These tests collect garbage thousands of times.
    ended = suite.run(Result())
    for test, text in ended.errors + ended.failures:
        print(test, text)
with open(result, "w") as file:
    json.dump({"outcomes": outcomes, "rewritten": rewritten}, file)
