/* The script may hide a model's variables; see `tessel.script.residue.hiding`. */
#pragma once
#include <stddef.h>
#include <sys/uio.h>

extern int tessel_hides_memory;

/* Where a read of the process's own raises the signal that shows them, the kernel just fails. */
static inline const void *touched(const void *data, size_t size) {
    if (tessel_hides_memory && size)
        (void)*(const volatile char *)data;
    return data;
}

static inline const struct iovec *touched_parts(const struct iovec *parts, int count) {
    while (tessel_hides_memory && count-- > 0)
        touched(parts[count].iov_base, parts[count].iov_len);
    return parts;
}
