"""Operations on pending values become tasks, so that the script need not wait for them.

A *lifted* operation is an ordinary call of one of Tessel's own tasks. Snapshots, order, errors and
resuming therefore work as for any other. Whatever is not lifted syncs its operands.

places      which operation an instruction is, and whether anything could catch its exception
lifter      when to lift, and the operators
table       the functions and methods that only read their arguments
functions   calls: of those, and to print, log and save
rows        text written to an open file
paths       renaming, removing, copying and writing pending paths, by `path_table`
path_plans  what such an operation declares
programs    `mv`, `cp`, `rm` and their like
saves       a library's writing of a pending path
guards      the test in `if exists(path): remove(path)`
drafts      a file opened for writing at a pending path
text        f-strings and assertions
parts       results that may be inside another value
operations  the tasks
"""
