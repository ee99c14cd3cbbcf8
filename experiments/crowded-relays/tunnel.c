// Reflects packets for 10.9.0.2 back to this machine, 30 ms later, with 1% lost. Each packet to or from a
// relay's public port takes SPIN microseconds of this core, as a tunnel in user space does.
//
//     tunnel SPIN FIRST_PORT , as the cluster's tunnels do. ip address add 10.9.0.1/24 dev mirror; ip link set mirror mtu 1500 txqueuelen 4000 up
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define N 65536
static struct { long at; int n; unsigned char b[1504]; } q[N];
static long us(clockid_t c) { struct timespec t; clock_gettime(c, &t); return t.tv_sec * 1000000 + t.tv_nsec / 1000; }
int main(int c, char **v) {
    if (c < 3) return 2;
    int fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), spin = atoi(v[1]), port = atoi(v[2]);
    struct ifreq r = {.ifr_name = "mirror", .ifr_flags = IFF_TUN | IFF_NO_PI};
    if (ioctl(fd, TUNSETIFF, &r)) return 1;
    for (unsigned head = 0, tail = 0;;) {
        static long at, mesh, syn, small, big, notices, hello, queue; long t = us(CLOCK_MONOTONIC);
        if (t > at + 2000000) { fprintf(stderr, "mesh %ld syn %ld small %ld big %ld notices %ld hello %ld queue %ld\n", mesh / 2, syn / 2, small / 2, big / 2, notices / 2, hello / 2, queue / 2); at = t; hello = queue = 0; mesh = syn = small = big = notices = 0; }
        int got = 0;
        for (; got < 64 && tail - head < N; got++) {
            unsigned char *b = q[tail % N].b, a[4];
            if ((q[tail % N].n = read(fd, b, 1504)) < 28) break;
            if (b[0] >> 4 != 4) continue;
            unsigned from = (b[20] << 8 | b[21]) - port, to = (b[22] << 8 | b[23]) - port;
            long now = us(CLOCK_MONOTONIC);
            if (b[9] == 6 && (from < 6 || to < 6)) while (us(CLOCK_MONOTONIC) < now + spin);
            int h = 20 + (b[32] >> 4) * 4, n = q[tail % N].n;
            if (!(b[9] == 6 && (from < 6 || to < 6))) mesh++; else if (b[33] == 2) syn++; else if (n > h + 6 && b[h] == 23 && n == h + 6 + 78 * b[h + 5]) notices++; else if (n > 600) big++; else small++;
            if (b[9] == 6 && to < 6 && n > h + 6) hello += b[h] == 22 && b[h + 1] == 3 && b[h + 5] == 1, queue += !!memmem(b, n, "queue.invalid", 13);
            memcpy(a, b + 12, 4), memcpy(b + 12, b + 16, 4), memcpy(b + 16, a, 4);
            if (rand() % 100) q[tail++ % N].at = now + 30000;
        }
        for (long now = us(CLOCK_MONOTONIC); head != tail && q[head % N].at <= now; head++) write(fd, q[head % N].b, q[head % N].n);
        if (got < 64) usleep(1000);
    }
}
