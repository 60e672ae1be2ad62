/* What a path names, and whether the logs cover it. The view works that out for a file system that
 * does not exist. Here the kernel is asked. */
#include "view.h"

#include "observer.h"

enum { MAX_LINKS = 40 };

typedef struct {
    bool is_tracked;
    unsigned short length;
    char prefix[];
} Rule;

void descriptor_link(int descriptor, char link[64]) {
    char *end = subject ? link + sprintf(link, "/proc/%d", subject) : stpcpy(link, "/proc/self");
    if (descriptor == AT_FDCWD)
        strcpy(end, "/cwd");
    else
        sprintf(end, "/fd/%d", descriptor);
}

static int describe_own(int at, const char *path, int flags, struct statx *status) {
    int error = RAW(statx, at, path, flags | (*path ? 0 : AT_EMPTY_PATH),
                    STATX_BASIC_STATS | STATX_BTIME, status);
    if (error)
        status->stx_mode = 0;
    return error;
}

/* Gives a tracer its own descriptor for one of its subject's. */
static int borrow(int at) {
    char link[64];
    descriptor_link(at, link);
    return RAW(openat, AT_FDCWD, link, O_PATH | O_CLOEXEC);
}

/* An empty path means `at` itself. Returns 0 or -errno. */
int describe(int at, const char *path, int flags, struct statx *status) {
    if (!subject || *path == '/')
        return describe_own(at, path, flags, status);
    int own = borrow(at), error = describe_own(own, path, flags, status);
    RAW(close, own);
    return error;
}

/* Returns the length, or -errno. */
static long real_path(int own, char *path) {
    char link[64];
    long length;
    if (own == AT_FDCWD) {
        length = RAW(getcwd, path, PATH_MAX);
        length = length == -ERANGE ? -ENAMETOOLONG : length - (length > 0);
    } else {
        sprintf(link, "/proc/self/fd/%d", own);
        length = RAW(readlinkat, AT_FDCWD, link, path, PATH_MAX - 1);
    }
    if (length < 0)
        return length == -ENAMETOOLONG ? -EOVERFLOW : length;
    path[length] = 0;
    return *path == '/' ? length : -ENOENT;
}

void remember_folder(const char *path, uint64_t inode) {
    strcpy(shared->last_folder.path, path);
    shared->last_folder.inode = inode;
}

static bool is_last_folder(int own, const char *text, struct statx *status) {
    struct statx known;
    return !describe_own(own, text, 0, status) && status->stx_ino == shared->last_folder.inode &&
           S_ISDIR(status->stx_mode) &&
           !describe_own(AT_FDCWD, shared->last_folder.path, AT_SYMLINK_NOFOLLOW, &known) &&
           known.stx_ino == status->stx_ino && known.stx_dev_major == status->stx_dev_major &&
           known.stx_dev_minor == status->stx_dev_minor;
}

/* Takes `text` apart. */
static int find_last_name(Site *site, int own, char *text) {
    for (size_t end = strlen(text); end > 1 && text[end - 1] == '/';)
        text[--end] = 0;
    char *slash = strrchr(text, '/'), *last = slash ? slash + 1 : text;
    bool is_folder = !*last || is_dots(last);
    if (slash && slash > text && !is_folder) {
        *slash = 0;
        if (is_last_folder(own, text, &site->folder) &&
            strlen(shared->last_folder.path) + strlen(last) + 2 <= PATH_MAX) {
            *slash = '/';
            strcpy(stpcpy(site->path, shared->last_folder.path), slash);
            int error = describe_own(own, text, AT_SYMLINK_NOFOLLOW, &site->self);
            return error == -ENOENT ? 0 : error;
        }
    }
    int folder = !slash && !is_folder ? own
                                      : RAW(openat, own, slash == text && !is_folder ? "/" : text,
                                            O_PATH | O_DIRECTORY | O_CLOEXEC);
    if (folder < 0 && folder != AT_FDCWD)
        return folder;
    long length = real_path(folder, site->path), error = length < 0 ? length : 0;
    if (!error && length + strlen(last) + 2 > PATH_MAX)
        error = strlen(last) > NAME_MAX ? -ENAMETOOLONG : -EOVERFLOW;
    error = error ? error : describe_own(folder, is_folder ? ".." : "", 0, &site->folder);
    if (!error && !is_folder) {
        remember_folder(site->path, site->folder.stx_ino);
        strcpy(stpcpy(site->path + length, length > 1 ? "/" : ""), last);
    }
    if (!error)
        error = describe_own(folder, is_folder ? "" : last, AT_SYMLINK_NOFOLLOW, &site->self);
    if (folder != own)
        RAW(close, folder);
    return error == -ENOENT && length > 0 ? 0 : error;
}

static bool is_deleted(const char *path) {
    size_t length = strlen(path);
    return length > 10 && !strcmp(path + length - 10, " (deleted)");
}

static int find_from(Site *site, int own, const char *path, int following) {
    char text[PATH_MAX];
    if (path && *path) {
        if (strlen(path) >= sizeof text)
            return -ENAMETOOLONG;
        strcpy(text, path);
    } else {
        long length = real_path(own, text);
        if (length < 0 || is_deleted(text))
            return length < 0 ? length : -ENOENT;
        following = NO_FOLLOW;
    }
    for (int links = 0; links < MAX_LINKS; links++) {
        int error = find_last_name(site, own, text);
        if (error || following == NO_FOLLOW || !S_ISLNK(site->self.stx_mode))
            return error;
        size_t folder = strrchr(site->path, '/') + 1 - site->path;
        char *target = mempcpy(text, site->path, folder);
        long length = RAW(readlinkat, AT_FDCWD, site->path, target, sizeof text - folder - 1);
        if (length < 0)
            return length;
        target[length] = 0;
        if (is_deleted(target)) /* As in /proc/self/fd. */
            return -ENOENT;
        if (*target == '/')
            memmove(text, target, length + 1);
    }
    return -ELOOP;
}

/* With no path, it is that of `at`. Fails, with -errno, if the way to the last name is broken. */
int find_site(Site *site, int at, const char *path, int following) {
    bool borrows = subject && !(path && *path == '/');
    int own = borrows ? borrow(at) : at, error = find_from(site, own, path, following);
    if (borrows)
        RAW(close, own);
    site->is_tracked = !error && is_tracked_path(site->path);
    return error;
}

/* The longest prefix decides. One that ends in a slash holds for its folder too. */
bool is_tracked_path(const char *path) {
    const char *store = strstr(path, STORE_NAME);
    if (is_kernels(path))
        return false;
    if (store)
        return strstr(store, "/aside/");
    size_t length = strlen(path), longest = 0;
    bool is_tracked = true;
    for (long number = 0; number < shared->rules; number++) {
        const Rule *rule = find_slot((Key){RULE, number});
        if (!rule)
            continue;
        bool is_folder = rule->length == length + 1 && rule->prefix[length] == '/';
        if (rule->length >= longest && !strncmp(path, rule->prefix, rule->length - is_folder)) {
            longest = rule->length;
            is_tracked = rule->is_tracked;
        }
    }
    return is_tracked && !strstr(path, "/__pycache__");
}

void add_rule(const char *prefix, bool is_tracked) {
    size_t length = strnlen(prefix, PATH_MAX);
    Rule *rule = slot_for((Key){RULE, shared->rules}, sizeof *rule + length + 1);
    *rule = (Rule){is_tracked, length};
    memcpy(rule->prefix, prefix, length);
    shared->rules++;
}

static Key key_of_installed(long number) { return (Key){RULE, number, 1}; }

/* For `observer.py`. The numbers count from 0. */
void tessel_log_watch_installed(int number, const char *prefix) {
    if (strlen(prefix) < PATH_MAX && take_log_lock()) {
        strcpy(slot_for(key_of_installed(number), strlen(prefix) + 1), prefix);
        give_log_lock();
    }
}

/* Before a change. */
void count_if_installed(const char *path) {
    const char *prefix;
    for (long number = 0; !own_looks && (prefix = find_slot(key_of_installed(number))); number++)
        if (!strncmp(path, prefix, strlen(prefix)) && !is_ignored(path))
            head->installed_changes++;
}

long tessel_log_installed_changes(void) { return head ? head->installed_changes : 0; }

Key key_of(const struct statx *status) {
    return (Key){INODE, (uint64_t)status->stx_dev_major << 32 | status->stx_dev_minor,
                 status->stx_ino,
                 status->stx_mask & STATX_BTIME ? nanoseconds_of(status->stx_btime) : 0};
}

Inode *find_inode(const struct statx *status) { return find_slot(key_of(status)); }

/* Forgets a file whose inode is, or may soon be, another's. */
void renew(Inode *inode) { *inode = (Inode){.serial = ++shared->serials}; }

Inode *inode_of(const struct statx *status) {
    Inode *inode = slot_for(key_of(status), sizeof *inode);
    if (!inode->serial)
        renew(inode);
    return inode;
}

bool is_new(const struct statx *status, Log log) {
    const Inode *inode = find_inode(status);
    return inode && inode->born[log] == stamp_of(log);
}

Name *name_of(const Site *site) {
    return SLOT(Name, NAME, inode_of(&site->folder)->serial, hash_text(strrchr(site->path, '/')));
}

/* Whether it is a store, or one of the drafts that Tessel keeps beside a file. */
bool is_hidden_name(const char *name) {
    return is_tessels(name) && (!strncmp(name, STORE_NAME + 1, strlen(STORE_NAME + 1)) ||
                                strspn(name + 8, "0123456789abcdef") == 16);
}
