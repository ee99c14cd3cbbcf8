/* Preloaded into an unmodified process, this gives the checker that process's network, disk and
 * wall clock without root. `mod.rs` sets the controls and `journal.rs` reads the journal. */
#ifdef __linux__
#define _GNU_SOURCE
#undef _FORTIFY_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

/* In the order of `Control` in mod.rs. */
enum { CLOCK_OFFSET_S, SYNC_DELAY_MS, DISK_FULL, IGNORE_SYNC, NODE, PROXY_PORT, UNREADABLE_INODE, CONTROLS };
enum { WRITE, TRUNCATE, SYNC };

/* Followed by the `old_length` bytes that the change destroys. */
struct entry {
    uint64_t kind, inode, born_ns, at_us, offset, length, old_size, old_length;
};

static const int64_t unset[CONTROLS];
static const volatile int64_t *control = unset;
static int journal = -1;

#define NEXT(name) ({ \
    static __typeof__(name) *next; \
    if (!next) next = dlsym(RTLD_NEXT, #name); \
    next; })

__attribute__((constructor)) static void start(void) {
    int fd = open(getenv("SHIM_CONTROLS"), O_RDONLY);
    control = mmap(NULL, sizeof unset, PROT_READ, MAP_SHARED, fd, 0);
    journal = open(getenv("SHIM_JOURNAL"), O_WRONLY | O_APPEND | O_CLOEXEC);
    if (control == MAP_FAILED || journal < 0) abort();
    close(fd);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = NEXT(clock_gettime)(clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec += control[CLOCK_OFFSET_S];
    return result;
}

/* Sends a connection to 127.0.0.1:PORT to the proxy at 127.NODE.PORT, which tells it both ends.
 * A link sends its datagrams to its connection's peer, so they follow. */
int connect(int fd, const struct sockaddr *address, socklen_t length) {
    struct sockaddr_in to = *(const struct sockaddr_in *)address;
    if (!control[PROXY_PORT] || to.sin_family != AF_INET || to.sin_addr.s_addr != htonl(INADDR_LOOPBACK))
        return NEXT(connect)(fd, address, length);
    to.sin_addr.s_addr = htonl(127u << 24 | control[NODE] << 16 | ntohs(to.sin_port));
    to.sin_port = htons(control[PROXY_PORT]);
    return NEXT(connect)(fd, (struct sockaddr *)&to, sizeof to);
}

/* Fills in the file's identity and size. False for sockets, pipes, folders and the log. */
static int describe(int fd, struct entry *entry) {
    struct statx file;
    struct timespec now;
    if (fd <= STDERR_FILENO || journal < 0) return 0;
    if (statx(fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_BTIME, &file)) return 0;
    NEXT(clock_gettime)(CLOCK_REALTIME, &now);
    entry->inode = file.stx_ino;
    entry->born_ns = file.stx_btime.tv_sec * 1000000000ull + file.stx_btime.tv_nsec;
    entry->at_us = now.tv_sec * 1000000ull + now.tv_nsec / 1000;
    entry->old_size = file.stx_size;
    return S_ISREG(file.stx_mode);
}

static void read_old(int fd, void *old, const struct entry *entry) {
    if (syscall(SYS_pread64, fd, old, entry->old_length, entry->offset) >= 0) return;
    /* Write-only. Reopening is a last resort, since closing drops the process's file locks. */
    char path[32];
    snprintf(path, sizeof path, "/proc/self/fd/%d", fd);
    int readable = open(path, O_RDONLY | O_CLOEXEC);
    if (syscall(SYS_pread64, readable, old, entry->old_length, entry->offset) < 0) abort();
    close(readable);
}

static void append(int fd, struct entry *entry) {
    void *old = entry->old_length ? malloc(entry->old_length) : NULL;
    if (old) read_old(fd, old, entry);
    struct iovec parts[] = {{entry, sizeof *entry}, {old, entry->old_length}};
    syscall(SYS_writev, journal, parts, 2);
    free(old);
}

/* Journals how to undo a write at `offset`, or at the file position if that is negative.
 * False if the disk is full and the write would grow the file. */
static int before_write(int fd, off64_t offset, size_t length) {
    struct entry entry = {.kind = WRITE, .length = length};
    if (!describe(fd, &entry)) return 1;
    if (fcntl(fd, F_GETFL) & O_APPEND) offset = entry.old_size;
    entry.offset = offset < 0 ? lseek64(fd, 0, SEEK_CUR) : offset;
    uint64_t held = entry.offset < entry.old_size ? entry.old_size - entry.offset : 0;
    if (control[DISK_FULL] && length > held) {
        errno = ENOSPC;
        return 0;
    }
    entry.old_length = length < held ? length : held;
    append(fd, &entry);
    return 1;
}

ssize_t write(int fd, const void *bytes, size_t length) {
    return before_write(fd, -1, length) ? NEXT(write)(fd, bytes, length) : -1;
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
    return before_write(fd, offset, length) ? NEXT(pwrite64)(fd, bytes, length, offset) : -1;
}

ssize_t pwrite(int fd, const void *bytes, size_t length, off_t offset) {
    return pwrite64(fd, bytes, length, offset);
}

ssize_t pread64(int fd, void *bytes, size_t length, off64_t offset) {
    struct stat file;
    if (control[UNREADABLE_INODE] && fstat(fd, &file) == 0 && (int64_t)file.st_ino == control[UNREADABLE_INODE]) {
        errno = EIO;
        return -1;
    }
    return NEXT(pread64)(fd, bytes, length, offset);
}

ssize_t pread(int fd, void *bytes, size_t length, off_t offset) {
    return pread64(fd, bytes, length, offset);
}

ssize_t writev(int fd, const struct iovec *parts, int count) {
    size_t length = 0;
    for (int part = 0; part < count; part++) length += parts[part].iov_len;
    return before_write(fd, -1, length) ? NEXT(writev)(fd, parts, count) : -1;
}

int ftruncate64(int fd, off64_t size) {
    struct entry entry = {.kind = TRUNCATE, .offset = size};
    if (describe(fd, &entry)) {
        entry.old_length = entry.offset < entry.old_size ? entry.old_size - entry.offset : 0;
        append(fd, &entry);
    }
    return NEXT(ftruncate64)(fd, size);
}

int ftruncate(int fd, off_t size) { return ftruncate64(fd, size); }

/* A sync covers what was journalled before it began, and counts only once it has ended. */
static int journal_sync(int fd, int (*sync)(int)) {
    struct entry entry = {.kind = SYNC, .offset = lseek64(journal, 0, SEEK_END)};
    if (control[IGNORE_SYNC]) return 0;
    if (control[SYNC_DELAY_MS]) usleep(control[SYNC_DELAY_MS] * 1000);
    int result = sync(fd);
    if (result == 0 && describe(fd, &entry)) append(fd, &entry);
    return result;
}

int fsync(int fd) { return journal_sync(fd, NEXT(fsync)); }
int fdatasync(int fd) { return journal_sync(fd, NEXT(fdatasync)); }
#endif
