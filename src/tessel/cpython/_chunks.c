/* Keeping the chunks of Python's stack of frames for the next call that needs one.
 *
 * Python maps a chunk for the frame that overflows the last one, and unmaps it as that frame
 * returns. So a loop at just that depth pays two system calls and a page fault for each call that it
 * makes. A task runs deeper than it does line by line, and could otherwise be many times slower by
 * chance. See journal/frames-at-a-chunks-edge.md.
 */
#include <Python.h>
#include <stdatomic.h>
#include <sys/mman.h>

#define CHUNK_BYTES (16 * 1024) /* `DATA_STACK_CHUNK_SIZE`. Arenas of objects are far larger. */
#define MOST_KEPT 8
#define POPULATE_WRITE 23 /* From linux/mman.h. */

static PyObjectArenaAllocator original;
static int fills_arenas;
static _Atomic(void *) kept[MOST_KEPT]; /* A thread's last chunk may be freed without the GIL. */

static void *allocate(void *context, size_t size) {
    for (int at = 0; size == CHUNK_BYTES && at < MOST_KEPT; at++) {
        void *chunk = kept[at] ? atomic_exchange(&kept[at], NULL) : NULL;
        if (chunk) {
            return chunk;
        }
    }
    void *memory = original.alloc(context, size);
    if (memory && fills_arenas && size > CHUNK_BYTES) {
        madvise(memory, size, POPULATE_WRITE); /* If it fails, pages come as they are used. */
    }
    return memory;
}

static void release(void *context, void *chunk, size_t size) {
    for (int at = 0; size == CHUNK_BYTES && at < MOST_KEPT; at++) {
        void *nothing = NULL;
        if (!kept[at] && atomic_compare_exchange_strong(&kept[at], &nothing, chunk)) {
            return;
        }
    }
    original.free(context, chunk, size);
}

static PyObject *keep(PyObject *module, PyObject *unused) {
    if (!original.alloc) {
        PyObject_GetArenaAllocator(&original);
        PyObject_SetArenaAllocator(&(PyObjectArenaAllocator){original.ctx, allocate, release});
    }
    Py_RETURN_NONE;
}

static PyObject *fill_arenas(PyObject *module, PyObject *unused) {
    fills_arenas = 1;
    return keep(module, NULL);
}

static PyMethodDef functions[] = {
    {"fill_arenas", fill_arenas, METH_NOARGS},
    {"keep", keep, METH_NOARGS},
    {NULL},
};

static PyModuleDef definition = {
    PyModuleDef_HEAD_INIT, "tessel.cpython._chunks", NULL, -1, functions,
};

PyMODINIT_FUNC PyInit__chunks(void) { return PyModule_Create(&definition); }
