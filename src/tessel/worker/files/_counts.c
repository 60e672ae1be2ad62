/* Two looks that follow every call with files. In Python they take a quarter of its overhead.
 * The view must be paused.
 */
#include <Python.h>

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Call `visit` with each name in a folder. Return -1 if that does, or on an error in `errno`. */
static int each_name(const char *path, int (*visit)(const char *, int, void *), void *extra) {
    _Alignas(struct dirent64) char buffer[4096];
    int folder = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    long size = folder < 0 ? -1 : 0;
    while (size == 0 && (size = syscall(SYS_getdents64, folder, buffer, sizeof buffer)) != 0) {
        for (long at = 0; at < size;) {
            struct dirent64 *entry = (struct dirent64 *)(buffer + at);
            int is_dots = !strcmp(entry->d_name, ".") || !strcmp(entry->d_name, "..");
            size = is_dots || visit(entry->d_name, folder, extra) == 0 ? size : -1;
            at += entry->d_reclen;
        }
        size = size < 0 ? -1 : 0;
    }
    int error = errno;
    if (folder >= 0) {
        syscall(SYS_close, folder);
    }
    errno = error;
    return size;
}

static int count_one(const char *name, int folder, void *count) {
    ++*(long *)count;
    return 0;
}

static PyObject *count_names(PyObject *module, PyObject *path) {
    PyObject *encoded;
    long count = 0;
    if (!PyUnicode_FSConverter(path, &encoded)) {
        return NULL;
    }
    int status = each_name(PyBytes_AS_STRING(encoded), count_one, &count);
    PyObject *result = status < 0 ? PyErr_SetFromErrno(PyExc_OSError) : PyLong_FromLong(count);
    Py_DECREF(encoded);
    return result;
}

static dev_t pipes, memory_files, processes; /* The kernel's own file systems. */

static int stop_at_file(const char *name, int folder, void *unused) {
    struct stat status;
    int number = atoi(name);
    if (number == folder || syscall(SYS_newfstatat, number, "", &status, AT_EMPTY_PATH) < 0) {
        return 0;
    }
    int is_kernels = status.st_dev == pipes || status.st_dev == memory_files ||
                     status.st_dev == processes || (status.st_mode & S_IFMT) == 0;
    return is_kernels || S_ISSOCK(status.st_mode) || S_ISCHR(status.st_mode) ? 0 : -1;
}

static PyObject *has_open_file(PyObject *module, PyObject *unused) {
    return PyBool_FromLong(each_name("/proc/self/fd", stop_at_file, NULL) < 0);
}

static dev_t device_of(int descriptor) {
    struct stat status = {0};
    syscall(SYS_newfstatat, descriptor, "", &status, AT_EMPTY_PATH);
    syscall(SYS_close, descriptor);
    return status.st_dev;
}

static PyMethodDef functions[] = {
    {"count_names", count_names, METH_O},
    {"has_open_file", has_open_file, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.worker.files._counts", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__counts(void) {
    int ends[2] = {-1, -1};
    syscall(SYS_pipe2, ends, O_CLOEXEC);
    pipes = device_of(ends[0]);
    syscall(SYS_close, ends[1]);
    memory_files = device_of(syscall(SYS_memfd_create, "probe", 0));
    processes = device_of(syscall(SYS_openat, AT_FDCWD, "/proc/self", O_PATH));
    return PyModule_Create(&definition);
}
