/* Preloaded, this makes each sync take as long as on a slow disk, whatever holds the file. */
#include <sys/syscall.h>
#include <unistd.h>

enum { DELAY_US = 15000 };

int fsync(int fd) {
    usleep(DELAY_US);
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    usleep(DELAY_US);
    return syscall(SYS_fdatasync, fd);
}
