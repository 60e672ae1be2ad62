/* What `_births` offers to the gate's compiled code, in a capsule. See `renaming.addresses`. */
#include <Python.h>

#define EXPOSURE_CAPSULE "exposure"

typedef struct {
    /* Mark an array as one whose address may now be kept. Return 0 if it is no array. */
    int (*expose)(PyObject *item);
    /* Return how many references an array and its bases have, or 0 if it is no array. */
    Py_ssize_t (*references)(PyObject *item);
    /* Say whether an array's references are yet to be accounted for. With `forget`, not from now. */
    int (*is_uncounted)(PyObject *array, int forget);
    /* The running frame calls a library. Return what to give to `leave`. */
    void *(*enter)(void);
    void (*leave)(void *outer, PyObject *result);
    /* Return the frame of this thread's innermost call of a library, or NULL. */
    void *(*caller)(void);
} Exposure;
