/* See `logins.c`. */
#pragma GCC visibility push(hidden)
void note_setting(const char *name, bool is_in_task);
void note_text(int file);
void note_text_at(const Place *place);
void note_constants(const char *path);
void expect_piped_text(void);
void note_written(int file, const char *text, long size);
void note_module(const Place *place);
#pragma GCC visibility pop
