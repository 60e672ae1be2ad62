/* Times that a disk cannot hold: any change time but the present, and a modification time that is
 * finer than its clock. The observer's table has them, each for as long as the disk's stays the
 * same. The script's programs are told them here. See `tessel.paths.true_times`.
 */
#include "view.h"

#include "observer.h"

typedef struct {
    long found, meant;
} Date;

/* `is_change` tells a change time from a modification time. */
void tessel_log_date(uint64_t device, uint64_t inode, bool is_change, long found, long meant) {
    if (!take_log_lock())
        return;
    *SLOT(Date, DATE, device, inode, is_change) = (Date){found, meant};
    if (!shared->dated_from[is_change] || found < shared->dated_from[is_change])
        shared->dated_from[is_change] = found;
    give_log_lock();
}

long tessel_log_true_time(uint64_t device, uint64_t inode, bool is_change, long found) {
    long first = head && shared ? shared->dated_from[is_change] : 0;
    if (!first || found < first || !take_log_lock())
        return found;
    const Date *date = find_slot((Key){DATE, device, inode, is_change});
    long meant = date && date->found == found ? date->meant : found;
    give_log_lock();
    return meant;
}

/* Not in the script's process, where Tessel itself has to see what the disk has. */
void show_true_times(struct stat *status) {
    if (is_script || !is_observed())
        return;
    struct timespec *times[] = {&status->st_mtim, &status->st_ctim};
    for (int is_change = 0; is_change < 2; is_change++) {
        long found = times[is_change]->tv_sec * 1000000000UL + times[is_change]->tv_nsec;
        long meant = tessel_log_true_time(status->st_dev, status->st_ino, is_change, found);
        if (meant != found)
            *times[is_change] = (struct timespec){meant / 1000000000, meant % 1000000000};
    }
}
