// Preloaded into a node for what the kernel can't do to one process alone: a slow disk, a stepped wall clock,
// and a source address of its own. The lab changes the knobs while the node runs, through a shared file.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

// In the order of `Knob` in src/rig/shim.rs.
static struct knobs {
    _Atomic int64_t source_ip, clock_step_ns, sync_ns, bytes_per_second, skip_syncs, loaded, bytes_written;
} idle, *knobs = &idle;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("TALLYFS_LAB_KNOBS");
    if (!path) return;
    int fd = open(path, O_RDWR | O_CLOEXEC);
    knobs = mmap(NULL, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (knobs == MAP_FAILED) abort();
    close(fd);
    knobs->loaded = 1;
}

// Network: every packet then says which node sent it.

int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t length) {
    REAL(connect);
    if (knobs->source_ip && to.__sockaddr__->sa_family == AF_INET) {
        struct sockaddr_in from = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(knobs->source_ip)};
        setsockopt(fd, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &(int){1}, sizeof(int));
        if (bind(fd, (struct sockaddr *)&from, sizeof from) != 0) return -1;
    }
    return real(fd, to, length);
}

// Clock.

int clock_gettime(clockid_t clock, struct timespec *time) {
    REAL(clock_gettime);
    int result = real(clock, time);
    if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        int64_t stepped = time->tv_sec * SECOND + time->tv_nsec + knobs->clock_step_ns;
        *time = (struct timespec){stepped / SECOND, stepped % SECOND};
    }
    return result;
}

// Disk: one device for the whole process, which does one thing at a time. Writes go to the cache. A flush
// carries out all that is dirty at the device's speed, and then takes the sync time. All the syncs that were
// waiting when it began share it, as they do in the kernel's block layer.

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t flushed = PTHREAD_COND_INITIALIZER;
static int64_t flushes_begun, flushes_done;
static _Atomic int64_t dirty_bytes, busy_until;

static int is_slow(void) { return knobs->sync_ns || knobs->bytes_per_second; }

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static void occupy_device(int64_t bytes, int64_t extra_ns) {
    int64_t speed = knobs->bytes_per_second, cost = extra_ns + (speed ? (double)bytes * SECOND / speed : 0);
    int64_t before = busy_until, done, left;
    do {
        int64_t asked = now();
        done = (before > asked ? before : asked) + cost;
    } while (!atomic_compare_exchange_weak(&busy_until, &before, done));
    // In short naps, so that undoing the fault frees those who are waiting.
    while (is_slow() && (left = done - now()) > 0) {
        nanosleep(&(struct timespec){0, left < SECOND / 50 ? left : SECOND / 50}, NULL);
    }
    if (!is_slow()) busy_until = 0;
}

static void flush(void) {
    if (!is_slow()) return;
    pthread_mutex_lock(&lock);
    for (int64_t wanted = flushes_begun + 1; flushes_done < wanted;) {
        if (flushes_begun > flushes_done) {
            pthread_cond_wait(&flushed, &lock);
            continue;
        }
        flushes_begun++;
        pthread_mutex_unlock(&lock);
        occupy_device(atomic_exchange(&dirty_bytes, 0), knobs->sync_ns);
        pthread_mutex_lock(&lock);
        flushes_done++;
        pthread_cond_broadcast(&flushed);
    }
    pthread_mutex_unlock(&lock);
}

// The wait comes first, so that a power cut during it loses the data.
#define SYNC(name)                               \
    int name(int fd) {                           \
        REAL(name);                              \
        flush();                                 \
        return knobs->skip_syncs ? 0 : real(fd); \
    }
SYNC(fsync)
SYNC(fdatasync)
SYNC(syncfs)

static ssize_t wrote(int fd, int flags, ssize_t bytes) {
    if (bytes <= 0) return bytes;
    knobs->bytes_written += bytes;
    if (!is_slow()) return bytes;
    dirty_bytes += bytes;
    if ((flags & (RWF_DSYNC | RWF_SYNC)) || (fcntl(fd, F_GETFL) & O_DSYNC)) flush();
    return bytes;
}

#define WRITE(name, flags, parameters, arguments) \
    ssize_t name parameters {                     \
        REAL(name);                               \
        return wrote(fd, flags, real arguments);  \
    }
WRITE(pwrite, 0, (int fd, const void *b, size_t n, off_t at), (fd, b, n, at))
WRITE(pwrite64, 0, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at))
WRITE(pwritev, 0, (int fd, const struct iovec *v, int n, off_t at), (fd, v, n, at))
WRITE(pwritev64, 0, (int fd, const struct iovec *v, int n, off64_t at), (fd, v, n, at))
WRITE(pwritev2, how, (int fd, const struct iovec *v, int n, off_t at, int how), (fd, v, n, at, how))
WRITE(pwritev64v2, how, (int fd, const struct iovec *v, int n, off64_t at, int how), (fd, v, n, at, how))

// A read costs the device only what missed the page cache.
static int64_t bytes_fetched(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_inblock * 512LL;
}

#define READ(name, offset_type)                                    \
    ssize_t name(int fd, void *buffer, size_t n, offset_type at) { \
        REAL(name);                                                \
        if (!knobs->bytes_per_second) return real(fd, buffer, n, at); \
        int64_t before = bytes_fetched();                          \
        ssize_t bytes = real(fd, buffer, n, at);                   \
        int64_t missed = bytes_fetched() - before;                 \
        if (bytes > 0 && missed > 0) occupy_device(missed, 0);     \
        return bytes;                                              \
    }
READ(pread, off_t)
READ(pread64, off64_t)
