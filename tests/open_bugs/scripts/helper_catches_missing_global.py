#: Wrong answers
#: A thread that a task left running has only the globals of its worker's latest task. It may catch the
#: `NameError` and go on. Pass it all that it uses.
#: Shows: another stdout: exit status 0
"""Only an exception that ends the thread is seen."""

import threading
import time

from tessel import sync, task

SCALE = 2


def serve(asked, answers):
    asked.wait()
    try:
        answers.append(SCALE)
    except Exception:
        answers.append(0)


@task
def start():
    arguments = threading.Event(), []
    threading.Thread(target=serve, args=arguments, name="server", daemon=True).start()


@task(timeout=60)  # It gets a unit of its own.
def member():
    time.sleep(0.5)
    for each in threading.enumerate():
        if each.name == "server":
            asked, answers = each._args
            asked.set()
            each.join()
            return answers[0]
    return 0


sync(start())
print(sum([member() for _ in range(4)]))
