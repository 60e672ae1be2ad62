# Journal

Each entry has one decision, as it stood when it was made. Modules may have moved since, and an unmarked entry may be out of date too.
[Architecture](../docs/architecture.md) describes the present.

[attempts/](attempts/) has the patches of designs that lost. [bugs/](bugs/) has an entry for each bug. Most of those about resumes are **superseded** by [one rule for resumes](one-rule-for-resumes.md).
[Known issues](../docs/known-issues.md) says which bugs are open, whatever an entry's title says.

## Design and measurements

- [Where the time goes: the baseline, at `c57ca8d3`](where-the-time-goes/0-baseline.md)
- [Where the time goes: members on nodes, and bounded commits](where-the-time-goes/1-members-on-nodes.md)
- [Where the time goes: thirty jobs, and large fields](where-the-time-goes/2-thirty-jobs-and-large-fields.md)
- [Where the time goes: the ramp, the tail, and loops that wait](where-the-time-goes/3-ramp-tail-and-loops-at-scale.md)
- [Where the time goes: terabytes, and the main job with run-ahead on](where-the-time-goes/4-terabytes-and-run-ahead-on.md)
- [Where the time goes: the drain, and the release's figures](where-the-time-goes/5-the-drain-and-the-release.md)
- [Checkpoints](checkpoints.md)
- [Calls inside a task](nested-calls.md)
- [A plan for each calling line](a-plan-for-each-line.md)
- [Plans for new paths, and their steps in C](plans-in-c.md)
- [A package for retirement, and the gate inside the script](a-package-for-retirement.md)
- [Starting and ending](starting-and-ending.md)
- [Frames at a chunk's edge](frames-at-a-chunks-edge.md)
- [What studies lose to a pool](what-studies-lose-to-a-pool.md)
- [The path of a call, and a budget for it](the-path-of-a-call.md)
- [Three million calls: memory, the window, and a resume](three-million-resumed.md)
- [What a call costs the script](call-cost.md)
- [What the general rules cost together](cost-of-the-general-rules.md)
- [What the fixes of lost data cost](cost-of-failing-safe.md)
- [Costs that crept in with 0.3.0](costs-that-crept-in.md)
- [The main job, the target, and why this design](design.md)
- [Moving to the packages of the design](layout.md)
- [Release 0.1.0 against the final code](measurements.md)
- [Realistic ensembles, and their share of achievable speed](realistic-ensembles.md)
- [One task and its sync](round-trip.md)
- [Three million realistic tasks on 51,200 slots](three-million-realistic-tasks.md)
- [Two terabytes on real machines](two-terabytes.md)
- [Large states and histories stay on their nodes](states-that-stay.md)
- [What a node pays for a step, and for a small file](what-a-node-pays.md)
- [A reader of one file of a large folder](one-file-of-a-folder.md)

## Run-ahead

- [Run-ahead: a fork for each turn](run-ahead.md)
- [Run-ahead: the master's side](adopting-attempts.md)
- [The scouts' jail](the-scouts-jail.md)
- [What a speculative attempt may do, and what is checked](what-an-attempt-may-trust.md)
- [The gate for run-ahead](the-gate-for-run-ahead.md)
- [Turning run-ahead on, and what it did not make needless](run-ahead-by-default.md)
- [A fault in the scouts' policy](a-fault-in-the-scouts-policy.md)
- [Longest members first](longest-members-first.md)
- [Where loops with scouts lose their time](where-scouted-loops-lose-time.md)
- [Loops that scouts got wrong](loops-that-scouts-got-wrong.md)
- [The two ends of a scouted loop](the-ends-of-scouted-loops.md)
- [Relays: finishing turns without a fork for each](relays.md)
- [Freeing the states that scouts drop](freeing-what-scouts-drop.md)
- [Testing the jail and the attempts from outside](testing-the-jail.md)

## Scheduling

- [The master keeps up with the script](compiled-walks.md)
- [The last minute of a large ensemble](the-last-minute.md)
- [The master pays for a member, not for a step](tours.md)
- [No tail after the last step](no-tail.md)
- [Commits never starve](commits-never-starve.md)
- [A master connects to the nodes that it needs](few-sessions.md)
- [Trials off the critical path](trials-off-the-critical-path.md)
- [One unit for many workers](bundles.md)
- [Crews: coupled tasks without the master](crews.md)
- [Which readers share a unit](fusing.md)
- [The graph is columns in memory-mapped files](graph-in-mapped-files.md)
- [MPI, thread counts, and the files of a killed model](mpi-and-threads.md)
- [A job runs on one kind of processor](one-kind-of-processor.md)
- [The order of ready tasks, with lifted operations in the graph](order.md)
- [The master's shape](shape-of-the-master.md)
- [Heads grant seats, and nodes share by weight](sharing.md)
- [Large accumulators](slabs.md)
- [Log an `Accumulate` only where that is shown to be right](proving-accumulate.md)
- [The sweep, and the end of a sum](the-sweep.md)
- [The fold against its limit](the-fold-against-its-limit.md)
- [A master that is short of CPU](starved-master.md)
- [Racing a slow node's tasks](stragglers.md)
- [Units, and the order in which they go](units.md)
- [Whole machines, several nodes and GPUs](whole-nodes-and-gpus.md)

## Storage and transfer

- [What goes before a job stops for room](before-stopping-for-room.md)
- [Bounds in bytes](bounds-in-bytes.md)
- [Moving large values](bulk-transfer.md)
- [Carriers: large extents leave the event loop](carriers.md)
- [The ledger says what is live, and the nodes say where](copies.md)
- [A hot input is on a node once](hot-inputs.md)
- [Large arguments that do not change](large-arguments.md)
- [Keeping thirty long ledgers in etcd](ledger-size.md)
- [Skipping by epoch, and proving a re-run](lineage.md)
- [First copies on local disks, second ones on the shared file system](local-first-copies.md)
- [Keeping files' bytes off the script's machine](nodes-move-files.md)
- [Outputs that overdraw the store](overdrafts.md)
- [A folder or an appended file costs what a step changes](shared-blocks.md)

## Clusters and failures

- [Twins for overdue tasks](twins.md)
- [The drain: a death in it, and the largest of thirty jobs](the-drain.md)
- [A lost node's long tasks start at once](lost-long-tasks.md)
- [Remaking a lost value without waiting](remakes.md)
- [`run --slurm` with hundreds of nodes](hundreds-of-allocations.md)
- [One budget of memory for a node](crowded-nodes.md)
- [A busy member is not a dead one](busy-is-not-dead.md)
- [A task's first outside effect waits for a permit](permits.md)
- [A site's etcd fills](a-sites-etcd-fills.md)
- [One process for each account](accounts.md)
- [Attempts that outlive their master](adoption.md)
- [Four assumptions about etcd, NFS and Lustre that did not hold](etcd-releases-and-shared-file-systems.md)
- [How an etcd member comes back](etcd-returns.md)
- [Members that fail](failing-members.md)
- [Files that people type: hosts files and `cluster.json`](files-people-type.md)
- [Handshakes wait their turn](handshake-storms.md)
- [A record that arrives late](late-records.md)
- [Probing a node that has lost its peers](nodes-cut-from-peers.md)
- [Nodes on demand](nodes-on-demand.md)
- [Workers start from the script's Python](own-environments.md)
- [What real sites do to `tessel up`](real-sites.md)
- [One set of job rules over two stores](record-stores.md)
- [Noticing records that went back in time](records-that-go-back.md)

## Resumes

- [Which leftovers return](leftovers-that-were-met.md)
- [Whose change was it, when the watcher is lost too](a-lost-machine.md)
- [Results and journals of earlier releases](answer-levels.md)
- [Going back to a call](back-to-a-call.md)
- [Going again after a refusal](going-again-after-a-refusal.md)
- [Going on past a failure](keep-going.md)
- [Knowing a call by its content](calls-by-content.md)
- [Dry runs](dry-runs.md)
- [What a resume does about changes between runs](edits-between-runs.md)
- [The end of a job, and a job that the heads have lost](ending-a-job.md)
- [Resuming in the same folder from another machine](files-from-elsewhere.md): its rules for what a resume undoes are **superseded** by [one rule for resumes](one-rule-for-resumes.md)
- [Old files, originals and failures](files-publishing.md): its rules for what a resume undoes are **superseded** by [one rule for resumes](one-rule-for-resumes.md)
- [A done task that read a folder's time](folders-times.md)
- [Wrong answers about files that stay open](wrong-answers-about-files-that-stay.md)
- [Small fixes of resumes that were tried, and left out](resume-bugs-that-stay.md)
- [The switch to one rule for resumes](one-rule-for-resumes.md)
- [What the script itself appends](own-appends.md): its rules for what a resume undoes are **superseded** by [one rule for resumes](one-rule-for-resumes.md)
- [What the script itself rewrites](own-rewrites.md): its rules for what a resume undoes are **superseded** by [one rule for resumes](one-rule-for-resumes.md)
- [Programs that the script waits for are recorded calls](recorded-programs.md)
- [Keeping results after a finish](reuse.md)
- [What a second run sees, and why it loses nothing](second-runs.md)
- [A set's order: a rerun on resume, or a wrong label](sets-and-resumes.md)
- [A crashed kernel's files](a-crashed-kernels-files.md)
- [A resume undoes the whole run](undoing-a-run.md)
- [Fields of `args` that a call never reads](unread-fields.md)
- [Which job a run belongs to](which-job.md)

## Files

- [Small outputs in batches, and the script's own files](small-files-in-batches.md)
- [Renames that do not wait: built, and taken out](renames-that-do-not-wait.md)
- [Files' times on NFS and Lustre](clocks.md)
- [Files that appear during the run](files-during-the-run.md)
- [Where a task finds its files](files-private-paths.md): **superseded** by [the view](files-view.md)
- [A task sees its files at the script's own paths](files-view.md)
- [Following a task's file, and fetching one early](following.md)
- [What is kept for undeclared files](keeping-for-undeclared-files.md)
- [What a task leaves running](late-writers.md)
- [A task's listing, and outputs that arrive meanwhile](listings-and-arriving-outputs.md)
- [One observer for tasks and for the script](one-observer.md)
- [The order of the times that a task reads, and change times](order-of-times.md)
- [The other paths](other-paths.md)
- [Renaming, removing and writing a path that a task has yet to write](pending-paths.md)
- [Why a task uses a path](purposes-of-a-use.md)
- [Files' times and links, and the order of listings and sets](times-links-and-order.md)
- [Times that a disk cannot hold, copied times, and holes](true-times-and-holes.md)
- [Undeclared files](undeclared-files.md)
- [Programs that cannot be followed](untraced-programs.md)
- [Large folders are watched, not walked](watching-folders.md)
- [What a file keeps besides its bytes](what-a-file-keeps.md)
- [What became of a file](what-became-of-a-file.md)

## Output and tools

- [A task's figures and tables in a notebook](rich-output-of-tasks.md)
- [Cancelling an interrupted cell's calls](cancelling-a-cell.md)
- [What a notebook's later calls leave after a failure](cells-after-a-failure.md)
- [`tessel why` blames Tessel when it is Tessel](blaming-our-own.md)
- [Tasks' text waits for its reader](back-pressure.md)
- [A background program that prints](background-output.md)
- [A check that goes by outcome](check-by-outcome.md)
- [Finding what limits a run](finding-what-limits-a-run.md)
- [Interrupts in notebooks](interrupts-in-notebooks.md)
- [A log filter reads the script's variables](log-filters.md)
- [Logbooks: failed calls, cost and provenance after the job](logbooks.md)
- [Wrong values before an error](output-before-a-refusal.md)
- [Standard output in program order](standard-output.md)
- [`--check` as the last net](the-last-net.md)
- [The live line](the-live-line.md)

## Tests and releases

- [A gate that is quick and steady](a-quick-and-steady-gate.md)
- [The simulator's excuses](simulators-excuses.md)
- [Taking the excuses out of the other checkers](checkers-excuses.md)
- [Which open bugs are regressions](regressions-since-c57ca8d3.md)
- [What full runs of CI showed once runs could start again](failures-of-ci-after-going-again.md)
- [A search for rare failures in the tests of clusters](rare-failures-in-cluster-tests.md)
- [The compiled modules under AddressSanitizer](memory-checks.md)
- [Attempts to break the rules of 0.4.0](attempts-to-break-the-rules.md)
- [The black-box suite](black-box-suite.md)
- [CI's time, and tests that could not fail](ci-time.md)
- [Emptying the fine print did not shorten the list](emptying-the-fine-print.md)
- [Ending the list of wrong answers, and what that does not mean](ending-the-wrong-answers.md)
- [Guesses that remain, and what a miss costs](guesses-that-remain.md)
- [Limits that cannot be mended, and how each is said](limits-made-loud.md)
- [Where the manual promised less than the five promises](weaker-promises.md)
- [Stops and waits that were listed with no script](waits-with-no-script.md)
- [The promise check](promise-check.md)
- [Stories in the promise check](promise-stories.md)
- [Judging resumes by random scripts](random-resumes.md)
- [A simulator that drives the real logic](simulator.md)
- [Versions of Python and NumPy that nobody has tested](tested-versions.md)
- [Wheels for glibc 2.28](wheels.md)

## Values, code and the state of a process

- [Written objects that share a library's table](library-tables.md)
- [Looking at libraries' containers at each call](looking-at-libraries.md)
- [Large values that have not changed](large-unchanged-values.md)
- [What a late import saw of the environment](what-an-import-saw.md)
- [Noticing that a task changed what it may only read](checking-read-arguments.md)
- [The collector, and the script's other threads](collector-and-threads.md)
- [Copies that a task gets](copies-in-a-task.md)
- [Copies that a sync leaves, and three orders](copies-that-a-sync-leaves.md)
- [Counting an array's references](counted-references.md)
- [Keys that look-ups add to a `defaultdict`](default-keys.md)
- [Every use of an entry that only tasks have made is seen](entries-that-only-tasks-have.md)
- [Libraries' fills, remade handles, and dicts that compiled code takes](fills-and-remade-handles.md)
- [Finding the views of a written array](finding-array-views.md)
- [An entry is made once, whichever process makes it](first-fills.md)
- [Which handler gets a task's exception](handlers.md)
- [A returned exception still has no traceback](tracebacks-of-returned-exceptions.md)
- [Immutable values that are one object line by line](identity-of-immutables.md)
- [Pointers into written objects](kept-addresses.md)
- [Lazily opened data as arguments and results](lazy-handles.md)
- [The script changes a library, and a worker's copy differs](libraries-state.md)
- [Operations on pending values](lifting.md)
- [Calls that a library makes](map.md)
- [A model's state outside its own variables](model-state.md)
- [Modes that are not on the task's own parameters](modes-found-elsewhere.md)
- [Nothing goes unwatched to save time](nothing-unwatched.md)
- [Classes that say how to pickle them](own-pickles.md)
- [A task's change inside a library stops the job only if it is read](changes-on-the-side.md)
- [All that is public in a library](public-state-of-libraries.md)
- [Readers that no trap can stop](readers-that-no-trap-stops.md)
- [Reading a large package](reading-a-large-package.md)
- [What a task leaves in its process is a write](residue.md)
- [Results that alias their arguments](results-that-alias-arguments.md)
- [Seeds that nobody foresaw](seeds-that-nobody-foresaw.md)
- [Settings that no statement announces](settings-on-the-side.md)
- [Columns that a result shares with an argument](shared-columns.md)
- [How code and globals reach workers](shipping-code.md)
- [Libraries' small arrays, and the script's figure numbers](small-arrays-and-figure-numbers.md)
- [State inside libraries](state-inside-libraries.md)
- [The gate](the-gate.md)
- [Trials for what libraries keep privately](trials-for-private-state.md)
- [Refusing state that no trial can see: two failed attempts](refusing-hidden-state.md)
- [Four guards that make a right, parallel script serial](guards-that-made-ensembles-serial.md)
- [How values are encoded](value-encoding.md)
- [Environment variables are followed by what tasks read and set](variables.md)
- [Views of a frame's columns](views-of-columns.md): **partly superseded** by [shared columns](shared-columns.md)
- [What a task leaves behind, besides its outputs](what-a-task-leaves.md)
- [A pickle is not the whole object](whole-objects.md)

## Limits

- [The addresses of a column and of its copy](limits/addresses-of-columns.md)
- [An address that compiled code keeps without a reference](limits/bare-addresses.md)
- [An early address of libc, in disguise](limits/early-address-in-disguise.md)
- [An edit as a kill cuts a write short](limits/edits-in-cut-writes.md)
- [An edit of a file that the run has mapped](limits/edits-of-mapped-files.md)
- [A helper whose worker is lost](limits/helpers-of-lost-workers.md)
- [A program that reads a variable of the login](limits/ignored-variables.md)
- [What a library keeps as it would a cache](limits/private_state.md)
- [State that is read only where no trial looked](limits/state-read-without-a-trial.md)
- [The time of a pending file, and files of one tick](limits/times-of-outputs.md)
- [Readers that cannot be followed](limits/unfollowed-readers.md)
- [State that cannot be sent](limits/unsent_state.md)
