// Preloaded into a node for what the kernel can't do to one process alone: a disk that is slow, hung or has bad
// sectors, a stepped wall clock, and a source address of its own. The lab changes the knobs while the node runs,
// through a shared file.

#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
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
#define CACHE_SLOTS (1 << 17)
static struct knobs {
    _Atomic int64_t source_ip, clock_step_ns, sync_ns, bytes_per_second, seek_ns, free_reads, skip_syncs, hung;
    _Atomic int64_t bad_sector_count, loaded, bytes_written, bytes_fetched, seeks, busy_ns, calls_hung, reads_failed;
    _Atomic int64_t directory_changes;
    struct { _Atomic uint64_t inode, position; } bad_sectors[MAX_BAD_SECTORS];
    // The model of the page cache. A slot has two bits for each of 64 adjacent pages of a file.
    struct cache_slot { _Atomic uint64_t key, clean, dirty; } cache[CACHE_SLOTS];
} idle, *knobs = &idle;

// The node's data directory, and a pattern for the paths whose syncs `skip_syncs` skips, if it isn't to skip all.
static const char *disk, *skipped_paths;
// A directory whose files are spared the model of a slow disk.
static const char *flash;
static int directory_log = -1;

__attribute__((constructor)) static void attach(void) {
    const char *path = getenv("TALLYFS_LAB_KNOBS"), *log = getenv("TALLYFS_LAB_DIRECTORY_LOG");
    if (!path) return;
    int fd = open(path, O_RDWR | O_CLOEXEC);
    if (syscall(SYS_ftruncate, fd, sizeof *knobs) != 0) abort();
    knobs = mmap(NULL, sizeof *knobs, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
    if (knobs == MAP_FAILED) abort();
    close(fd);
    if (log && (directory_log = open(log, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644)) < 0) abort();
    disk = getenv("TALLYFS_LAB_DISK");
    flash = getenv("TALLYFS_LAB_FLASH");
    skipped_paths = getenv("TALLYFS_LAB_SKIPPED_PATHS");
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
    // A chunkserver reaches its files through a descriptor of its directory.
    if (!strncmp(name, "/proc/self/fd/", 14)) {
        char *rest;
        fd = strtol(name + 14, &rest, 10);
        name = rest + (*rest == '/');
    }
    if (fd != AT_FDCWD) snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    long length = *name == '/' ? 0 : syscall(SYS_readlinkat, AT_FDCWD, link, path, PATH_MAX - 1);
    if (length < 0) length = 0;
    snprintf(path + length, PATH_MAX - length, "%s%s", length && *name ? "/" : "", name);
    return path;
}

static int is_under(const char *dir, int fd, const char *name) {
    char path[PATH_MAX];
    size_t length = dir ? strlen(dir) : 0;
    return dir && !strncmp(resolve(fd, name, path), dir, length) && (!path[length] || path[length] == '/');
}

static int is_on_disk(int fd, const char *name) { return is_under(disk, fd, name); }
static int is_on_flash(int fd) { return is_under(flash, fd, ""); }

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
HANGS(int, posix_fallocate64, fd, "", (int fd, off64_t at, off64_t n), (fd, at, n))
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

static int is_slow(void) { return knobs->sync_ns || knobs->bytes_per_second || knobs->seek_ns; }

// The descriptors on which the node has turned readahead off.
#define MAX_DESCRIPTORS (1 << 20)
static _Atomic char reads_at_random[MAX_DESCRIPTORS];

// A node that starts with a slow disk stands for a machine of its own, so it reads a boot id of its own. Otherwise
// the coordinator would see that all the servers share one device.
static const char *own_boot_id(const char *path) {
    return is_slow() && !strcmp(path, "/proc/sys/kernel/random/boot_id") ? "/proc/sys/kernel/random/uuid" : path;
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
        if (opened >= 0) reads_at_random[opened % MAX_DESCRIPTORS] = 0;                   \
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

// A slow disk: one device for the whole process, which serves reads, writes and syncs one at a time, in the order in
// which they came. Only calls that name a position count. The rest are the node's log lines and sockets.

#define PAGE_BYTES 4096
#define READAHEAD_BYTES (128 << 10)

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_cond_t flushed = PTHREAD_COND_INITIALIZER;
static int64_t flushes_begun, flushes_done, busy_until;
static _Atomic int64_t dirty_bytes;
// Where the device's last transfer ended.
static struct { uint64_t inode; int64_t position; } head;

static int64_t now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

// Part of a file. An inode of 0 stands for no place in particular.
struct extent { uint64_t inode; int64_t from, to; };

// Queues a request, and returns the time at which it will be done. It takes a seek, unless `place` begins where the
// last one ended or in that page, then `bytes` at the device's speed, and then `extra_ns`.
static int64_t submit(struct extent place, int64_t bytes, int64_t extra_ns) {
    if (!is_slow()) return 0;
    int64_t speed = knobs->bytes_per_second, cost = extra_ns + (speed ? (double)bytes * SECOND / speed : 0);
    pthread_mutex_lock(&lock);
    if (place.inode) {
        int64_t back = head.position - place.from;
        int seeks = place.inode != head.inode || back < 0 || back > PAGE_BYTES;
        cost += seeks * knobs->seek_ns;
        knobs->seeks += seeks;
        head.inode = place.inode;
        head.position = place.to;
    }
    int64_t asked = now(), done = busy_until = (busy_until > asked ? busy_until : asked) + cost;
    pthread_mutex_unlock(&lock);
    knobs->busy_ns += cost;
    return done;
}

// Sleeps in short steps, so that undoing the fault releases the calls that are waiting.
static void await_request(int64_t done) {
    for (int64_t left; done && (left = done - now()) > 0;) {
        if (!is_slow()) {
            pthread_mutex_lock(&lock);
            busy_until = 0;
            pthread_mutex_unlock(&lock);
            return;
        }
        nanosleep(&(struct timespec){0, left < SECOND / 50 ? left : SECOND / 50}, NULL);
    }
}

// The page cache is modelled too, since the real one says nothing on tmpfs, and reads ahead as the host is set up to.

// The slot of a page. If it has none, `makes` takes a free one or evicts another, and otherwise the result is NULL.
static struct cache_slot *slot_of(uint64_t inode, int64_t page, int makes) {
    uint64_t key = inode << 24 ^ page / 64, hash = inode;
    struct cache_slot *slot;
    for (int probe = 0; probe < 16; probe++) {
        hash = (hash + 1) * 0x9e3779b97f4a7c15;
        slot = &knobs->cache[((hash >> 40) + page / 64) % CACHE_SLOTS];
        uint64_t found = slot->key;
        if (!found && !makes) return NULL;
        if (!found && atomic_compare_exchange_strong(&slot->key, &found, key)) return slot;
        if (found == key) return slot;
    }
    if (!makes) return NULL;
    slot->clean = slot->dirty = 0;
    slot->key = key;
    return slot;
}

enum page_state { ABSENT, CLEAN, DIRTY };

// A bit for each page that is in `state`, from the one at `position` to the end of its slot.
static uint64_t pages_in(enum page_state state, uint64_t inode, int64_t position) {
    struct cache_slot *slot = slot_of(inode, position / PAGE_BYTES, 0);
    uint64_t clean = slot ? slot->clean : 0, dirty = slot ? slot->dirty : 0;
    return (state == DIRTY ? dirty : state == CLEAN ? clean : ~(clean | dirty)) >> position / PAGE_BYTES % 64;
}

static void set_state(struct extent pages, enum page_state state) {
    for (int64_t page = pages.from / PAGE_BYTES; page * PAGE_BYTES < pages.to; page++) {
        struct cache_slot *slot = slot_of(pages.inode, page, state != ABSENT);
        uint64_t bit = 1ULL << page % 64;
        if (!slot) continue;
        if (state == DIRTY) slot->dirty |= bit; else slot->dirty &= ~bit;
        if (state == CLEAN) slot->clean |= bit; else slot->clean &= ~bit;
    }
}

// Takes the first run of pages that are in `state` off the front of `rest`. Returns whether there was one.
static int next_run(struct extent *rest, enum page_state state, struct extent *run) {
    int64_t at = rest->from - rest->from % PAGE_BYTES;
    for (uint64_t pages; at < rest->to && !((pages = pages_in(state, rest->inode, at)) & 1);) {
        at += (pages ? __builtin_ctzll(pages) : 64 - at / PAGE_BYTES % 64) * PAGE_BYTES;
    }
    *run = (struct extent){rest->inode, at, at};
    while (run->to < rest->to && pages_in(state, rest->inode, run->to) & 1) run->to += PAGE_BYTES;
    rest->from = run->to;
    return run->to > run->from;
}

// The part of a file that a call names, where a length of 0 means all the rest. Empty unless it is a regular file.
static struct extent part_of(int fd, int64_t at, int64_t bytes) {
    struct stat file = status_of(fd, "");
    int64_t size = S_ISREG(file.st_mode) ? file.st_size : 0;
    return (struct extent){file.st_ino, at, bytes && bytes < size - at ? at + bytes : size};
}

static int64_t fetch(struct extent place) {
    knobs->bytes_fetched += place.to - place.from;
    return submit(place, place.to - place.from, 0);
}

// Queues a read of each run of pages that isn't cached. Returns the time of the last, or 0 if there was none.
static int64_t fetch_absent(struct extent wanted) {
    int64_t done = 0;
    for (struct extent run; next_run(&wanted, ABSENT, &run); done = fetch(run)) set_state(run, CLEAN);
    return done;
}

// As in Linux, a miss in a sequential read also fetches what follows, and the reader doesn't wait for that.
static void charge_read(int fd, int64_t at, int64_t bytes) {
    if (at < 0 || bytes <= 0 || !is_slow() || knobs->free_reads || is_on_flash(fd)) return;
    struct extent wanted = part_of(fd, at, bytes);
    if (fcntl(fd, F_GETFL) & O_DIRECT) return await_request(fetch(wanted));
    int is_sequential = at == 0 || !(pages_in(ABSENT, wanted.inode, at - 1) & 1);
    int64_t done = fetch_absent(wanted);
    if (done && is_sequential && !reads_at_random[fd % MAX_DESCRIPTORS]) {
        fetch_absent(part_of(fd, at + bytes, READAHEAD_BYTES));
    }
    await_request(done);
}

static void take_advice(int fd, int64_t at, int64_t bytes, int how) {
    struct extent part = part_of(fd, at, bytes), run;
    switch (how) {
    case POSIX_FADV_WILLNEED: if (!knobs->free_reads) fetch_absent(part); break;
    case POSIX_FADV_DONTNEED: while (next_run(&part, CLEAN, &run)) set_state(run, ABSENT); break;
    case POSIX_FADV_NOREUSE: break;
    default: reads_at_random[fd % MAX_DESCRIPTORS] = how == POSIX_FADV_RANDOM;
    }
}

// A range that is punched out or zeroed no longer lies on its old sectors.
static void allocated(int fd, int64_t at, int64_t bytes, int how) {
    if (how & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) touches_bad_sector(fd, at, bytes, 1);
}

#define ON_RANGE(call, then, parameters, arguments) \
    int call parameters {                           \
        REAL(call);                                 \
        await_disk(fd, "");                         \
        int result = real arguments;                \
        if (result == 0) then(fd, at, n, how);      \
        return result;                              \
    }
ON_RANGE(posix_fadvise, take_advice, (int fd, off_t at, off_t n, int how), (fd, at, n, how))
ON_RANGE(posix_fadvise64, take_advice, (int fd, off64_t at, off64_t n, int how), (fd, at, n, how))
ON_RANGE(fallocate, allocated, (int fd, int how, off_t at, off_t n), (fd, how, at, n))
ON_RANGE(fallocate64, allocated, (int fd, int how, off64_t at, off64_t n), (fd, how, at, n))

// A flush carries out all the buffered bytes at the device's speed, and then takes the sync time. All the syncs that
// were waiting when it began share it, as they do in the kernel's block layer.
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
        await_request(submit((struct extent){0}, atomic_exchange(&dirty_bytes, 0), knobs->sync_ns));
        pthread_mutex_lock(&lock);
        flushes_done++;
        pthread_cond_broadcast(&flushed);
    }
    pthread_mutex_unlock(&lock);
}

static int skips_syncs_of(int fd) {
    char path[PATH_MAX];
    return knobs->skip_syncs && (!skipped_paths || !fnmatch(skipped_paths, resolve(fd, "", path), FNM_PATHNAME));
}

// A file's seeks are charged only when it is synced itself, one for each run of its dirty pages, since the kernel would
// have let those gather until then. The wait comes before the real sync, so that a power cut during it loses the data.
static int sync_with(int (*real)(int), int fd, int is_of_everything) {
    char path[PATH_MAX];
    int64_t changes_covered = knobs->directory_changes;
    for (struct extent rest = part_of(fd, 0, 0), run; next_run(&rest, DIRTY, &run); submit(run, 0, 0)) {
        set_state(run, CLEAN);
    }
    if (!is_on_flash(fd)) flush();
    await_disk(fd, "");
    if (skips_syncs_of(fd)) return 0;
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

static int64_t total_of(const struct iovec *pieces, int count) {
    int64_t bytes = 0;
    while (count-- > 0) bytes += pieces[count].iov_len;
    return bytes;
}

// Waits for the device if a write is direct or synchronous, and returns the descriptor on which to make it. To skip the
// sync of such a write, that is a new and ordinary one.
static int begin_write(int fd, int64_t at, int64_t bytes, int flags) {
    if (at < 0 || bytes <= 0 || knobs == &idle || is_on_flash(fd)) return fd;
    struct extent place = {status_of(fd, "").st_ino, at, at + bytes};
    int mode = fcntl(fd, F_GETFL), is_synced = (mode & O_DSYNC) || (flags & (RWF_DSYNC | RWF_SYNC));
    if (mode < 0) return fd;
    set_state(place, mode & O_DIRECT ? ABSENT : is_synced ? CLEAN : DIRTY);
    if (is_synced || (mode & O_DIRECT)) await_request(submit(place, bytes, is_synced ? knobs->sync_ns : 0));
    else if (is_slow()) dirty_bytes += bytes;
    if (!is_synced || !skips_syncs_of(fd)) return fd;
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return syscall(SYS_openat, AT_FDCWD, link, O_WRONLY | O_CLOEXEC);
}

// The arguments name the descriptor `to`, and flags that are `unskipped`.
#define WRITE(call, at, length, flags, parameters, arguments)                     \
    ssize_t call parameters {                                                     \
        REAL(call);                                                               \
        int to = begin_write(fd, at, length, flags);                              \
        __attribute__((unused)) int unskipped = to == fd ? flags : 0;             \
        await_disk(fd, "");                                                       \
        ssize_t bytes = real arguments;                                           \
        if (to != fd) close(to);                                                  \
        touches_bad_sector(fd, at, bytes, 1);                                     \
        if (bytes > 0 && at >= 0) knobs->bytes_written += bytes;                  \
        return bytes;                                                             \
    }
#define VECTOR const struct iovec *v, int n
WRITE(write, -1, 0, 0, (int fd, const void *b, size_t n), (to, b, n))
WRITE(writev, -1, 0, 0, (int fd, VECTOR), (to, v, n))
WRITE(pwrite, at, n, 0, (int fd, const void *b, size_t n, off_t at), (to, b, n, at))
WRITE(pwrite64, at, n, 0, (int fd, const void *b, size_t n, off64_t at), (to, b, n, at))
WRITE(pwritev, at, total_of(v, n), 0, (int fd, VECTOR, off_t at), (to, v, n, at))
WRITE(pwritev64, at, total_of(v, n), 0, (int fd, VECTOR, off64_t at), (to, v, n, at))
WRITE(pwritev2, at, total_of(v, n), how, (int fd, VECTOR, off_t at, int how), (to, v, n, at, unskipped))
WRITE(pwritev64v2, at, total_of(v, n), how, (int fd, VECTOR, off64_t at, int how), (to, v, n, at, unskipped))

#define READ(call, at, parameters, arguments)                    \
    ssize_t call parameters {                                    \
        REAL(call);                                              \
        await_disk(fd, "");                                      \
        ssize_t bytes = real arguments;                          \
        charge_read(fd, at, bytes);                              \
        if (!touches_bad_sector(fd, at, bytes, 0)) return bytes; \
        knobs->reads_failed++;                                   \
        errno = EIO;                                             \
        return -1;                                               \
    }
READ(read, -1, (int fd, void *b, size_t n), (fd, b, n))
READ(readv, -1, (int fd, const struct iovec *v, int n), (fd, v, n))
READ(pread, at, (int fd, void *b, size_t n, off_t at), (fd, b, n, at))
READ(pread64, at, (int fd, void *b, size_t n, off64_t at), (fd, b, n, at))
READ(preadv, at, (int fd, const struct iovec *v, int n, off_t at), (fd, v, n, at))
READ(preadv64, at, (int fd, const struct iovec *v, int n, off64_t at), (fd, v, n, at))
READ(preadv2, at, (int fd, const struct iovec *v, int n, off_t at, int how), (fd, v, n, at, how))
READ(preadv64v2, at, (int fd, const struct iovec *v, int n, off64_t at, int how), (fd, v, n, at, how))
