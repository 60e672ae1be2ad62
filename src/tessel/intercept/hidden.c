/* The other calls that hand the kernel a buffer, which may be hidden; see `hidden.h`. */
#include "view.h"

#include "faults.h"
#include "hidden.h"

#include <sys/socket.h>

int tessel_hides_memory;

#define TOUCHING(type, name, touch, parameters, ...)                                               \
    type name parameters {                                                                         \
        touch;                                                                                     \
        return NEXT(name)(__VA_ARGS__);                                                            \
    }

#define DATA touched(data, size)
#define SENT_TO(address) (address ? note_effect() : (void)0)
#define PARTS touched_parts(parts, count)
#define MESSAGE                                                                                    \
    if (tessel_hides_memory && message)                                                            \
    touched_parts(message->msg_iov, message->msg_iovlen)

/* It may first be called in a signal handler or by an allocator, where nothing can be looked up. */
ssize_t __read(int file, void *data, size_t size);

static ssize_t was_read(int file, ssize_t count) {
    if (has_state(HAS_BAITS))
        read_old_file(file, count);
    return count;
}

ssize_t read(int file, void *data, size_t size) {
    ssize_t count = __read(file, (void *)DATA, size);
    check_read_signals(file, data, count);
    return was_read(file, count);
}

ssize_t pread(int file, void *data, size_t size, off_t at) {
    return was_read(file, NEXT(pread)(file, (void *)DATA, size, at));
}

TOUCHING(ssize_t, readv, PARTS, (int file, const struct iovec *parts, int count), file, parts,
         count)
TOUCHING(ssize_t, preadv, PARTS, (int file, const struct iovec *parts, int count, off_t at), file,
         parts, count, at)
TOUCHING(ssize_t, preadv2, PARTS,
         (int file, const struct iovec *parts, int count, off_t at, int flags), file, parts, count,
         at, flags)
TOUCHING(size_t, fread, DATA, (void *data, size_t size, size_t count, FILE *stream), data, size,
         count, stream)
TOUCHING(ssize_t, recv, DATA, (int file, void *data, size_t size, int flags), file, data, size,
         flags)
TOUCHING(ssize_t, recvfrom, DATA,
         (int file, void *data, size_t size, int flags, __SOCKADDR_ARG from, socklen_t *length),
         file, data, size, flags, from, length)
TOUCHING(ssize_t, recvmsg, MESSAGE, (int file, struct msghdr *message, int flags), file, message,
         flags)
TOUCHING(ssize_t, send, DATA, (int file, const void *data, size_t size, int flags), file, data,
         size, flags)
TOUCHING(ssize_t, sendto, DATA; SENT_TO(to.__sockaddr__),
         (int file, const void *data, size_t size, int flags, __CONST_SOCKADDR_ARG to,
          socklen_t length),
         file, data, size, flags, to, length)
TOUCHING(ssize_t, sendmsg, MESSAGE; SENT_TO(message && message->msg_name),
         (int file, const struct msghdr *message, int flags), file, message, flags)
TOUCHING(int, sendmmsg, SENT_TO(count && messages && messages->msg_hdr.msg_name),
         (int file, struct mmsghdr *messages, unsigned count, int flags), file, messages, count, flags)
ALIAS(pread64, pread);
ALIAS(preadv64, preadv);
ALIAS(preadv64v2, preadv2);
