# Calls inside a task

## The problem

A task's own calls ran inline, with no notice. Two outer tasks that each fan out into 12 or 48 members kept 2 of 16 slots busy. Whatever
replaces that must keep all that is right inline: an inner call may change any object of its caller's, use its files, depend on state
that it has set, raise into its `try`, recurse, and give a result that is used at once. Tiny inner calls must stay cheap.

## The designs

| Design | For | Against |
| --- | --- | --- |
| (a) The outer task's worker becomes a small script, with futures, traps and retirement | Every mode works, and the outer's own work is done once | The gate needs source and rewrites it, the script's view of files excludes a task's, and retirement has one program order. Each inner call is held to its declaration, so scripts that are right inline would be refused. |
| (b) The outer task is a child job, with its own master and ledger | No shared master | All of (a), and a template for each outer task on each node that it uses. Workers would need the cluster's credentials. |
| (c) The script runs the outer body itself | About a hundred lines, and all five promises for every mode | The outer's work is serial, on the script's machine, which is what nesting should end. A tiny inner call whose result is used costs a round trip. It has the refusals of (a), and cannot know in advance when to apply. |
| (d) The outer task stays the truth. A fork of it looks ahead and offers its later calls, and it takes the result of an equal call | Running inline is always right, so any doubt, fault or limit costs only time | It needs a proof for each call that goes elsewhere, so some never do. The outer's own lines run twice. |

The choice is (d), and its rival is (c). Only (d) can be neither wrong nor much slower for a script that works today.
