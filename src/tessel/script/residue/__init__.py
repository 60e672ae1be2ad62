"""What tasks leave in their process (see `values.residue`), handled as any other write.

Line by line a call finds what all earlier ones left. Here it starts from nothing, and as it retires
the script asks whether that mattered. If it would have found any, it gets a *trial*: it is taken
back, and runs again from the right state. If it then makes something else, its line's calls are
*primed* with that state, or run in order if they keep changing it.

judge   keeps the line-by-line state, and decides which calls run again
habits  what trials have shown of each line
private tries calls for what cannot be read or sent, such as installed libraries' caches
starts  telling the master what calls are to start from
objects which of the script's objects a call's copies stand for
entries gives the script's own caches and cached properties that state, as it fills them
environment keeps the variables that tasks have set, and says which calls have missed one
variables gives the script those variables, as it reads them
heir    gives the script's own process that state, before it uses a library
"""
