"""Simulated time, and processes that can be paused and killed."""

import heapq
import itertools


class Clock:
    def __init__(self):
        self.now = 0.0
        self.steps = 0
        self._events = []
        self._order = itertools.count()

    def after(self, seconds, action):
        heapq.heappush(self._events, (self.now + seconds, next(self._order), action))

    def run_until(self, condition, deadline):
        """Return whether the condition came true in time."""
        while self._events and self._events[0][0] <= deadline:
            if condition():
                return True
            self.now, _, action = heapq.heappop(self._events)
            self.steps += 1
            action()
        return condition()


class Process:
    """Its events wait while it is paused, and vanish when it is dead."""

    def __init__(self, world, name):
        self.world, self.name = world, name
        self.alive, self.paused = True, False
        self.ends = {}
        self._backlog = []

    def after(self, seconds, action):
        self.world.clock.after(seconds, lambda: self.do(action))

    def every(self, seconds, action):
        def repeat():
            action()
            self.after(seconds, repeat)

        self.after(seconds, repeat)

    def do(self, action):
        if self.paused:
            self._backlog.append(action)
        elif self.alive:
            self.perform(action)

    def perform(self, action):
        action()

    def resume(self):
        self.paused = False
        backlog, self._backlog = self._backlog, []
        for action in backlog:
            self.do(action)

    def kill(self, silently=False):
        self.alive = self.paused = False
        for end in list(self.ends):
            end.die(silently)
