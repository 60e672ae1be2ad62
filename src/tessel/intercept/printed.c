/* A tally of what the script has written to standard output. See `tessel.script.printing.draft`.
 *
 * It misses libc's streams and other processes.
 */
#include "view.h"

/* `Tally` in `printed.py` has the same fields. */
struct {
    uint64_t length, checksum, spooled, is_spooling, writers;
} tessel_printed;

void tessel_count_printed(const unsigned char *data, size_t size) {
    uint64_t checksum = tessel_printed.checksum;
    for (size_t at = 0; at < size; at++)
        checksum = ((checksum << 5 | checksum >> 59) ^ data[at]) * 0x9e3779b97f4a7c15 + 1;
    tessel_printed.checksum = checksum;
    tessel_printed.length += size;
}

void note_printing(int file, long change) {
    if (file == STDOUT_FILENO)
        __atomic_add_fetch(&tessel_printed.writers, change, __ATOMIC_SEQ_CST);
}

void count_printed(int file, const struct iovec *parts, long written) {
    if (file != STDOUT_FILENO || written <= 0 || is_viewing())
        return;
    if (tessel_printed.is_spooling)
        __atomic_add_fetch(&tessel_printed.spooled, written, __ATOMIC_SEQ_CST);
    else
        for (; written > 0; written -= parts++->iov_len)
            tessel_count_printed(parts->iov_base, (long)parts->iov_len < written ? (long)parts->iov_len : written);
}
