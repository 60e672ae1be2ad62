/* Something is about to get the whole environment, if this is it. See `variables.c`. */
__attribute__((visibility("hidden"))) void note_environment(char *const *environment);
