// Preloaded into a node for what the kernel can't do to one process alone: a disk that is slow, hung or has bad
// sectors, a stepped wall clock, and a source address of its own. The lab changes the knobs while the node runs,
// through a shared file.

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000LL
#define REAL(name) static __typeof__(name) *real; if (!real) real = dlsym(RTLD_NEXT, #name)

// The layout of the shared file. It must match `Knob` in src/rig/shim.rs.
#define SECTOR_BYTES 512
#define MAX_BAD_SECTORS 65536
static struct knobs {
    _Atomic int64_t source_ip, clock_step_ns, sync_ns, bytes_per_second, skip_syncs, hung, bad_sector_count;
    _Atomic int64_t loaded, bytes_written, calls_hung, reads_failed, directory_changes;
    struct { _Atomic uint64_t inode, position; } bad_sectors[MAX_BAD_SECTORS];
} idle, *knobs = &idle;

// The node's data directory, and the only directory whose syncs `skip_syncs` skips, if it isn't to skip all syncs.
static const char *disk, *skipped_directory;
static int directory_log = -1;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("TALLYFS_LAB_KNOBS"), *log = getenv("TALLYFS_LAB_DIRECTORY_LOG");
    if (!path) return;
    int fd = open(path, O_RDWR | O_CLOEXEC);
    knobs = mmap(NULL, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (knobs == MAP_FAILED) abort();
    close(fd);
    if (log && (directory_log = open(log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) < 0) abort();
    disk = getenv("TALLYFS_LAB_DISK");
    skipped_directory = getenv("TALLYFS_LAB_SKIPPED_DIRECTORY");
    knobs->loaded = 1;
}

// Network: outgoing connections are bound to the node's own address, so that packet rules can tell senders apart.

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

// Files. The shim's own calls go straight to the kernel, so that they don't come back to it.

// Writes the absolute path of `name` in the directory `fd` to `path`, or that of `fd` itself if `name` is empty.
static char *resolve(int fd, const char *name, char path[PATH_MAX]) {
    char link[32] = "/proc/self/cwd";
    if (!name) name = "";
    if (fd != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    long length = *name == '/' ? 0 : syscall(SYS_readlinkat, AT_FDCWD, link, path, PATH_MAX - 1);
    if (length < 0) length = 0;
    snprintf(path + length, PATH_MAX - length, "%s%s", length && *name ? "/" : "", name);
    return path;
}

static int is_on_disk(int fd, const char *name) {
    char path[PATH_MAX];
    size_t length = disk ? strlen(disk) : 0;
    return disk && !strncmp(resolve(fd, name, path), disk, length) && (!path[length] || path[length] == '/');
}

// All zeros if there is no such file.
static struct stat status_of(int fd, const char *name) {
    struct stat status = {0};
    syscall(SYS_newfstatat, fd, name, &status, AT_EMPTY_PATH | AT_SYMLINK_NOFOLLOW);
    return status;
}

// A hung disk: every call on a file of the data directory waits until the fault is undone.

static void await_disk(int fd, const char *name) {
    if (!knobs->hung || !is_on_disk(fd, name)) return;
    knobs->calls_hung++;
    while (knobs->hung) nanosleep(&(struct timespec){0, SECOND / 100}, NULL);
}

#define HANGS(type, call, fd, name, parameters, arguments) \
    type call parameters {                                 \
        REAL(call);                                        \
        await_disk(fd, name);                              \
        return real arguments;                             \
    }
HANGS(int, stat, AT_FDCWD, p, (const char *p, struct stat *s), (p, s))
HANGS(int, stat64, AT_FDCWD, p, (const char *p, struct stat64 *s), (p, s))
HANGS(int, lstat64, AT_FDCWD, p, (const char *p, struct stat64 *s), (p, s))
HANGS(int, fstat64, fd, "", (int fd, struct stat64 *s), (fd, s))
HANGS(int, fstatat64, fd, p, (int fd, const char *p, struct stat64 *s, int how), (fd, p, s, how))
HANGS(int, statx, fd, p, (int fd, const char *p, int how, unsigned m, struct statx *s), (fd, p, how, m, s))
HANGS(int, statvfs64, AT_FDCWD, p, (const char *p, struct statvfs64 *s), (p, s))
HANGS(int, fstatvfs64, fd, "", (int fd, struct statvfs64 *s), (fd, s))
HANGS(DIR *, opendir, AT_FDCWD, p, (const char *p), (p))
HANGS(int, unlink, AT_FDCWD, p, (const char *p), (p))
HANGS(int, unlinkat, fd, p, (int fd, const char *p, int how), (fd, p, how))
HANGS(int, rmdir, AT_FDCWD, p, (const char *p), (p))
HANGS(int, flock, fd, "", (int fd, int how), (fd, how))
HANGS(int, ftruncate, fd, "", (int fd, off_t n), (fd, n))
HANGS(int, ftruncate64, fd, "", (int fd, off64_t n), (fd, n))
HANGS(int, fallocate, fd, "", (int fd, int how, off_t at, off_t n), (fd, how, at, n))
HANGS(int, fallocate64, fd, "", (int fd, int how, off64_t at, off64_t n), (fd, how, at, n))
HANGS(int, posix_fallocate64, fd, "", (int fd, off64_t at, off64_t n), (fd, at, n))
HANGS(int, posix_fadvise64, fd, "", (int fd, off64_t at, off64_t n, int how), (fd, at, n, how))
HANGS(int, sync_file_range, fd, "", (int fd, off64_t at, off64_t n, unsigned how), (fd, at, n, how))

// Bad sectors: a read that touches one fails, and a write to one clears it.

// Whether the bytes just transferred touch a bad sector. `at` is negative if they end at the file's own offset.
static int touches_bad_sector(int fd, off64_t at, ssize_t bytes, int clears) {
    int64_t count = knobs->bad_sector_count, touched = 0;
    struct stat file;
    if (!count || bytes <= 0 || !S_ISREG((file = status_of(fd, "")).st_mode)) return 0;
    uint64_t from = at < 0 ? lseek64(fd, 0, SEEK_CUR) - bytes : at;
    for (int64_t slot = 0; slot < count; slot++) {
        if (knobs->bad_sectors[slot].inode != file.st_ino) continue;
        uint64_t position = knobs->bad_sectors[slot].position;
        if (position >= from + bytes || position + SECTOR_BYTES <= from || !is_on_disk(fd, "")) continue;
        if (clears) knobs->bad_sectors[slot].inode = 0;
        touched = 1;
    }
    return touched;
}

// Directory entries. ext4 makes a new name durable with the next sync of any file, which POSIX doesn't promise. So
// names and directory syncs are logged, and after a power cut src/faults/directories.rs takes back the unsynced names.

static void log_line(int64_t number, char kind, uint64_t inode, const char *path, const char *old_path) {
    char line[2 * PATH_MAX + 64];
    int length = snprintf(line, sizeof line, "%c\t%ld\t%lu\t%s\t%s\n", kind, number, inode, path, old_path);
    syscall(SYS_write, directory_log, line, length);
}

static int is_logged(int fd, const char *name) { return directory_log >= 0 && is_on_disk(fd, name); }

static void log_name(int fd, const char *name, const char *old_path) {
    char path[PATH_MAX];
    log_line(++knobs->directory_changes, 'N', status_of(fd, name).st_ino, resolve(fd, name, path), old_path);
}

// A node that starts with a slow disk stands for a machine of its own, so it reads a boot id of its own. Otherwise
// the coordinator would see that all the servers share one device.
static const char *own_boot_id(const char *path) {
    int has_own_device = knobs->sync_ns || knobs->bytes_per_second;
    return has_own_device && !strcmp(path, "/proc/sys/kernel/random/boot_id") ? "/proc/sys/kernel/random/uuid" : path;
}

#define OPEN(call, fd, parameters, arguments)                                             \
    int call parameters {                                                                 \
        REAL(call);                                                                       \
        va_list rest;                                                                     \
        va_start(rest, how);                                                              \
        mode_t mode = __OPEN_NEEDS_MODE(how) ? va_arg(rest, mode_t) : 0;                  \
        va_end(rest);                                                                     \
        p = own_boot_id(p);                                                               \
        await_disk(fd, p);                                                                \
        int is_new = (how & O_CREAT) && is_logged(fd, p) && !status_of(fd, p).st_ino;     \
        int opened = real arguments;                                                      \
        if (opened >= 0 && is_new) log_name(fd, p, "");                                   \
        return opened;                                                                    \
    }
OPEN(open, AT_FDCWD, (const char *p, int how, ...), (p, how, mode))
OPEN(open64, AT_FDCWD, (const char *p, int how, ...), (p, how, mode))
OPEN(openat, fd, (int fd, const char *p, int how, ...), (fd, p, how, mode))
OPEN(openat64, fd, (int fd, const char *p, int how, ...), (fd, p, how, mode))

#define CREATE(call, fd, parameters, arguments)                   \
    int call parameters {                                         \
        REAL(call);                                               \
        await_disk(fd, p);                                        \
        int result = real arguments;                              \
        if (result == 0 && is_logged(fd, p)) log_name(fd, p, ""); \
        return result;                                            \
    }
CREATE(mkdir, AT_FDCWD, (const char *p, mode_t mode), (p, mode))
CREATE(mkdirat, fd, (int fd, const char *p, mode_t mode), (fd, p, mode))
CREATE(linkat, fd, (int old_fd, const char *old, int fd, const char *p, int how), (old_fd, old, fd, p, how))

// A file that a rename replaces keeps a link beside the data directory, named for its replacement's inode.
int renameat2(int old_fd, const char *old, int fd, const char *name, unsigned how) {
    REAL(renameat2);
    await_disk(fd, name);
    if (!is_logged(fd, name)) return real(old_fd, old, fd, name, how);
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s.replaced-by-%lu", disk, status_of(old_fd, old).st_ino);
    syscall(SYS_unlinkat, AT_FDCWD, path, 0);
    int can_be_undone = syscall(SYS_linkat, fd, name, AT_FDCWD, path, 0) == 0 || errno == ENOENT;
    int result = real(old_fd, old, fd, name, how);
    if (result == 0 && can_be_undone) log_name(fd, name, resolve(old_fd, old, path));
    return result;
}

int renameat(int old_fd, const char *old, int fd, const char *name) { return renameat2(old_fd, old, fd, name, 0); }
int rename(const char *old, const char *name) { return renameat2(AT_FDCWD, old, AT_FDCWD, name, 0); }

// A slow disk: one device for the whole process, which does one thing at a time. Writes go to the cache. A flush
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
    // Sleeps in short steps, so that undoing the fault releases the calls that are waiting.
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
static int sync_with(int (*real)(int), int fd, int is_of_everything) {
    char path[PATH_MAX];
    int64_t changes_covered = knobs->directory_changes;
    flush();
    await_disk(fd, "");
    if (knobs->skip_syncs && (!skipped_directory || !strcmp(resolve(fd, "", path), skipped_directory))) return 0;
    int result = real(fd);
    if (result == 0 && directory_log >= 0 && (is_of_everything || S_ISDIR(status_of(fd, "").st_mode))) {
        log_line(changes_covered, 'S', 0, is_of_everything ? "" : resolve(fd, "", path), "");
    }
    return result;
}

#define SYNC(call, is_of_everything)                  \
    int call(int fd) {                                \
        REAL(call);                                   \
        return sync_with(real, fd, is_of_everything); \
    }
SYNC(fsync, 0)
SYNC(fdatasync, 0)
SYNC(syncfs, 1)

// Writes at the file's own offset are the node's log lines and sockets, which cost the device nothing.
static ssize_t wrote(int fd, off64_t at, int flags, ssize_t bytes) {
    touches_bad_sector(fd, at, bytes, 1);
    if (bytes <= 0 || at < 0) return bytes;
    knobs->bytes_written += bytes;
    if (!is_slow()) return bytes;
    dirty_bytes += bytes;
    if ((flags & (RWF_DSYNC | RWF_SYNC)) || (fcntl(fd, F_GETFL) & O_DSYNC)) flush();
    await_disk(fd, "");
    return bytes;
}

#define WRITE(call, at, flags, parameters, arguments) \
    ssize_t call parameters {                         \
        REAL(call);                                   \
        await_disk(fd, "");                           \
        return wrote(fd, at, flags, real arguments);  \
    }
WRITE(write, -1, 0, (int fd, const void *b, size_t n), (fd, b, n))
WRITE(writev, -1, 0, (int fd, const struct iovec *v, int n), (fd, v, n))
WRITE(pwrite, at, 0, (int fd, const void *b, size_t n, off_t at), (fd, b, n, at))
WRITE(pwrite64, at, 0, (int fd, const void *b, size_t n, off64_t at), (fd, b, n, at))
WRITE(pwritev, at, 0, (int fd, const struct iovec *v, int n, off_t at), (fd, v, n, at))
WRITE(pwritev64, at, 0, (int fd, const struct iovec *v, int n, off64_t at), (fd, v, n, at))
WRITE(pwritev2, at, how, (int fd, const struct iovec *v, int n, off_t at, int how), (fd, v, n, at, how))
WRITE(pwritev64v2, at, how, (int fd, const struct iovec *v, int n, off64_t at, int how), (fd, v, n, at, how))

// A read costs the device only what missed the page cache.
static int64_t bytes_fetched(void) {
    struct rusage usage;
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_inblock * 512LL;
}

#define READ(call, at, parameters, arguments)                            \
    ssize_t call parameters {                                            \
        REAL(call);                                                      \
        await_disk(fd, "");                                              \
        int is_charged = at >= 0 && knobs->bytes_per_second;             \
        int64_t before = is_charged ? bytes_fetched() : 0;               \
        ssize_t bytes = real arguments;                                  \
        int64_t missed = is_charged ? bytes_fetched() - before : 0;      \
        if (bytes > 0 && missed > 0) occupy_device(missed, 0);           \
        if (!touches_bad_sector(fd, at, bytes, 0)) return bytes;         \
        knobs->reads_failed++;                                           \
        errno = EIO;                                                     \
        return -1;                                                       \
    }
READ(read, -1, (int fd, void *b, size_t n), (fd, b, n))
READ(readv, -1, (int fd, const struct iovec *v, int n), (fd, v, n))
READ(pread, at, (int fd, void *b, size_t n, off_t at), (fd, b, n, at))
READ(pread64, at, (int fd, void *b, size_t n, off64_t at), (fd, b, n, at))
READ(preadv, at, (int fd, const struct iovec *v, int n, off_t at), (fd, v, n, at))
READ(preadv64, at, (int fd, const struct iovec *v, int n, off64_t at), (fd, v, n, at))
READ(preadv2, at, (int fd, const struct iovec *v, int n, off_t at, int how), (fd, v, n, at, how))
READ(preadv64v2, at, (int fd, const struct iovec *v, int n, off64_t at, int how), (fd, v, n, at, how))
