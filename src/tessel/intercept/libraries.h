/* Telling Python of the paths that compiled libraries use; see `libraries.c`. */
#pragma once

typedef enum { OPENING, ASKING, LISTING, MAKING_FOLDER, REMOVING, RENAMING, STARTING } Use;

/* At the start of a hook, or of one that another jumps to. Less than 0 if the call must fail. */
#define ANNOUNCE(...) ANNOUNCE_(__VA_ARGS__, 0, 0, 0)
#define ANNOUNCE_(use, at, path, flags, second_at, second, ...)                                    \
    (listening_process ? announce(__builtin_return_address(0), use, at, path, flags, second_at,    \
                                  (const char *)(second))                                          \
                       : 0)

#pragma GCC visibility push(hidden)
extern pid_t listening_process;
int announce(void *caller, Use use, int at, const char *path, int flags, int second_at,
             const char *second);
int announce_call(void *caller, const PathCall *call, const long with[6]);
#pragma GCC visibility pop
