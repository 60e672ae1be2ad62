/* `wordexp` for tasks. libc's own would match patterns on the disk. So it gets other characters in
 * the wildcards' places, and the words that come back with those are matched here. */
#include "view.h"

#include <glob.h>
#include <wordexp.h>

static const char WILDCARDS[] = "*?[", DISGUISES[] = "\1\2\3";

/* Returns the `closer` that ends a quotation or substitution, or else the text's end. With no
 * `closer`, this is outside any, and disguises the wildcards. */
static char *scan(char *text, char closer) {
    static const char OPENERS[] = "({[", CLOSERS[] = ")}]";
    for (; *text && *text != closer; text += !!*text) {
        if (closer == '\'')
            continue;
        if (*text == '\\' || (*text == '$' && text[1] && strchr("$*?", text[1])))
            text++;
        else if (*text == '$' && text[1] && strchr(OPENERS, text[1]))
            text = scan(text + 2, CLOSERS[strchr(OPENERS, text[1]) - OPENERS]);
        else if (*text == '(' && closer == ')')
            text = scan(text + 1, ')');
        else if (*text == '"' || *text == '`' || (*text == '\'' && closer != '"'))
            text = scan(text + 1, *text);
        else if (!closer && strchr(WILDCARDS, *text))
            *text = DISGUISES[strchr(WILDCARDS, *text) - WILDCARDS];
    }
    return text;
}

/* Replaces one word by its matches. Returns false if there is no memory. */
static bool match(wordexp_t *result, size_t at) {
    char *word = result->we_wordv[at], **words = NULL;
    glob_t found;
    for (char *each = word; (each = strpbrk(each, DISGUISES));)
        *each = WILDCARDS[strchr(DISGUISES, *each) - DISGUISES];
    if (glob(word, GLOB_NOCHECK, NULL, &found))
        return false;
    size_t end = result->we_offs + result->we_wordc, count = found.gl_pathc;
    if ((words = reallocarray(result->we_wordv, end + count, sizeof word))) {
        memmove(words + at + count, words + at + 1, (end - at) * sizeof word);
        memcpy(words + at, found.gl_pathv, count * sizeof word);
        free(word);
        result->we_wordv = words;
        result->we_wordc += count - 1;
        found.gl_pathc = 0;
    }
    globfree(&found);
    return words;
}

int wordexp(const char *text, wordexp_t *result, int flags) {
    if (!is_viewing() || strpbrk(text, DISGUISES))
        return NEXT(wordexp)(text, result, flags);
    char *disguised = strdup(text);
    if (!disguised)
        return WRDE_NOSPACE;
    scan(disguised, 0);
    size_t first = flags & WRDE_APPEND ? result->we_wordc : 0;
    bool has_patterns = strcmp(text, disguised);
    int error = NEXT(wordexp)(disguised, result, flags);
    free(disguised);
    for (size_t at = has_patterns && !error ? result->we_wordc : 0; at-- > first;)
        if (strpbrk(result->we_wordv[result->we_offs + at], DISGUISES) &&
            !match(result, result->we_offs + at))
            return WRDE_NOSPACE;
    return error;
}
