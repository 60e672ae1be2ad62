"""What can keep slots from running the user's functions, and what to tell the user about each."""

from enum import Enum


class Cause(Enum):
    """Each has a problem and a remedy. `{task}` is a function's name."""

    WRITE_CHAIN = (
        "each call of {task} waits for the one before, whose written argument it reads",
        "If the task only adds to that argument, declare it Accumulate: the calls then run in"
        " parallel. If it overwrites all of it, declare it Write. Otherwise run more chains at"
        " once, or give the task more cores.",
    )
    RESULT_CHAIN = (
        "each call of {task} waits for the result of an earlier one",
        "If the calls combine results, add them to an Accumulate argument instead. Otherwise run"
        " more chains at once, or give the task more cores.",
    )
    REPLAY = (
        "Accumulate updates are applied one after another, and that takes longer than making them",
        "Add less in each task: reduce the data first, or use several accumulators. An array is"
        " split between cores if the task itself says `total += x` or `total[row] += x`.",
    )
    HELD_LOGS = (
        "updates of a large Accumulate array fill the disks, since each must wait for those of all"
        " earlier calls, and so for earlier members to end",
        "Give the array a row for each step, and add with `total[year] += x`, where `year` is a"
        " parameter. Rows do not wait for each other. Sum them at the end.",
    )
    SYNC_IN_LOOP = (
        "the script syncs here again and again, and submits nothing while it waits",
        "Move the sync out of the loop: keep the futures in a list, and sync the list afterwards.",
    )
    FEW_TASKS = (
        "there are fewer tasks than slots while the script waits for {task}",
        "Split long tasks, submit the longest first, give them more cores, or submit other work"
        " before the sync.",
    )
    WINDOW = (
        "the window is full of tasks that wait for {task}, so later calls cannot be submitted",
        "Raise --window, or order the loops so that independent calls come close together.",
    )
    SCRIPT = (
        "the script's own code is slow to reach the next call",
        "Move the work between calls into a task. Hand a large argument over once, with"
        " tessel.put.",
    )
    CALLS = (
        "slots fill only as fast as the script makes its calls",
        "Do more in each call, so that there are fewer.",
    )
    MASTER = (
        "the job's master process is busy all the time, and cannot hand out tasks any faster",
        "Run the script on a machine that has two idle cores, one of them for the master. Or do"
        " more in each call, so that there are fewer.",
    )
    HEADS = (
        "the heads are slow to record finished tasks, or out of reach",
        "See `tessel status`. More than half of the heads must be up, on disks that sync quickly.",
    )
    RETIRING = (
        "all tasks are done, and the script is still checking their undeclared uses of files, in"
        " program order",
        "Declare the files that tasks read and write.",
    )
    RESULTS = (
        "all tasks are done, and their results are still on their way to the script",
        "Sync fewer or smaller results. A task can reduce them on the cluster first.",
    )
    SHORT_TASKS = (
        "calls of {task} are so short that handling them takes longer than running them",
        "Do more in each call. A few milliseconds is enough.",
    )
    TRANSFER = (
        "{task} waits for large inputs to be transferred from other nodes",
        "Pass only the part that the task needs, or do more work in each call.",
    )
    STORING = (
        "the time goes on loading the inputs of {task}, and on storing its outputs on two disks",
        "Pass and return less data, or do more work in each call.",
    )
    CLAIM = (
        "{task} claims so many cores, or so much memory, that slots beside it stay empty",
        "Lower its cores= or memory=, to a figure that divides a node's.",
    )
    MISSING_INPUT = (
        "a missing input, made by {task}, is on nodes that are out of reach",
        "Start those nodes again; `tessel status` lists them. Otherwise it is soon made again.",
    )
    REMAKING = (
        "a missing input is being made again, by done calls of {task}",
        "Nothing. The run speeds up once it is back.",
    )
    TRIALS = (
        "calls of {task} run a second time, as trials of whether they depend on what a library or"
        " a model keeps from earlier calls",
        "If each call sets up all that it needs, say so with @task(stateless=True), and test that"
        " with `tessel run --check`.",
    )
    RERUNS = (
        "calls of {task} run again, with their readers, since they had missed a file, a variable"
        " or some state that an earlier call left",
        "Declare the files that tasks read and write, and pass other values as arguments.",
    )
    GUESSES = (
        "calls of {task} were run ahead on idle slots, and the script did not make them that way",
        "Let a turn's calls depend less on the results of earlier turns. To leave those slots to"
        " other jobs, set TESSEL_AHEAD=0.",
    )
    FAIR_SHARE = (
        "other jobs are using the nodes, and this one has its fair share",
        "Wait for them, or add nodes. `tessel jobs` lists them.",
    )
    DISKS = (
        "nodes are low on disk space, so tasks are held back",
        "Make room or add nodes. Use tessel.scratch for files that need not be kept, and let go of"
        " results that the script no longer needs.",
    )
    QUEUE = (
        "the job has no nodes from Slurm",
        "It asks for them as calls are ready. `squeue --me --start` says when they should come.",
    )
    NODES = (
        "nodes are out of reach, draining, or unable to run this job's tasks",
        "See `tessel status`. `tessel up` starts nodes that are down; a job needs two.",
    )
    START = (
        "workers are starting, and importing what the tasks need",
        "Nothing. It happens once on each node.",
    )

    def __init__(self, problem: str, remedy: str) -> None:
        self.problem, self.remedy = problem, remedy
