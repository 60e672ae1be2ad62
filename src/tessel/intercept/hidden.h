/* The script may hide a model's variables; see `tessel.script.residue.hiding`. */
#pragma once
#include <stddef.h>

extern int tessel_hides_memory;

/* Where a read of the process's own raises the signal that shows them, the kernel just fails. */
static inline const void *touched(const void *data, size_t size) {
    if (tessel_hides_memory && size)
        (void)*(const volatile char *)data;
    return data;
}
