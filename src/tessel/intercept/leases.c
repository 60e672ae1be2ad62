/* What the log says ahead of time, for a run that is lost together with its watcher.
 *
 * Only times are then left to say who changed a file. So a run takes a short *lease*, durably,
 * before it changes any. What has changed since both that and the watcher's last beat is not known
 * to be the run's, and the next run asks.
 *
 * A new name's record is durable before the name. In a burst that would cost ten times the call, so
 * the lease is then one of *haste*: names that were born in it, and that the log lacks, are asked about.
 */
#include "view.h"

#include "observer.h"

#include <sys/mman.h>
#include <time.h>

static const long LEASE_NS = 500000000, NS_A_SYNCED_NAME = 50000000, SYNCED_IN_A_BURST = 32;

static long now(void) {
    struct timespec time;
    NEXT(clock_gettime)(CLOCK_BOOTTIME, &time); /* The user may have preloaded another clock. */
    return time.tv_sec * 1000000000 + time.tv_nsec;
}

/* It may first be needed in a signal handler, where nothing can be looked up. */
__attribute__((constructor)) static void find_clock(void) { now(); }

void secure_new_name(Call *call) {
    long time = now(), earliest = time - SYNCED_IN_A_BURST * NS_A_SYNCED_NAME;
    long paid = (shared->names_paid > earliest ? shared->names_paid : earliest) + NS_A_SYNCED_NAME;
    if ((call->is_hasty = paid > time))
        return;
    shared->names_paid = paid;
    sync_log();
}

static bool has_lease(const Call *call) {
    return now() < shared->lease_due && (!call->is_hasty || shared->is_hasty);
}

/* The second half of each is for the call itself. A slow disk makes them longer. */
void take_lease(const Call *call) {
    if (has_lease(call) || !take_log_lock())
        return;
    char clock[PATH_MAX + 8];
    struct statx status;
    strcpy(stpcpy(clock, run_folder()), "/alive");
    for (int tries = 0; tries < 3 && !has_lease(call); tries++) {
        long began = now(), length = LEASE_NS + 8 * shared->sync_ns;
        if (RAW(utimensat, AT_FDCWD, clock, NULL, 0) || describe(AT_FDCWD, clock, 0, &status))
            break;
        head->lease = nanoseconds_of(status.stx_mtime) + length;
        head->haste = call->is_hasty ? head->lease : head->haste;
        long error = head->skips_sync ? 0 : RAW(msync, head, HEAD_BYTES, MS_SYNC);
        if (error)
            give_up(LOG, error, run_folder());
        shared->lease_due = began + length / 2;
        shared->is_hasty = call->is_hasty;
        shared->sync_ns = now() - began < LEASE_NS ? now() - began : LEASE_NS;
    }
    give_log_lock();
}
