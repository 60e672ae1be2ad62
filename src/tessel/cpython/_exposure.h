/* What `_births` offers to the gate's compiled code, in a capsule. See `renaming.addresses`. */
#include <Python.h>

#define EXPOSURE_CAPSULE "exposure"

typedef struct {
    /* Mark an array as one whose address may now be kept. Return 0 if it is no array. */
    int (*expose)(PyObject *item);
    /* The running frame calls a library. Return what to give to `leave`. */
    void *(*enter)(void);
    void (*leave)(void *outer, PyObject *result);
    /* Return the frame of this thread's innermost call of a library, or NULL. */
    void *(*caller)(void);
} Exposure;
