// A network of TUN devices tun1..tunN. Each host's link has weather of its own, which it reads from
// the file "weather". usage: poor_switch N        or, to change the weather:  poor_switch HOST
// LOSS_PERCENT ONE_WAY_MS KBIT QUEUE_MS JITTER_MS     (HOST 0: every packet)
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
typedef struct {
  long due, order;
  int to, size;
  char* bytes;
} Packet;
typedef struct {
  double loss, delay, kbit, queue, jitter;
} Weather;
static Packet heap[1 << 20];
static int held;
static long free_at[256][2], order;
static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
static int before(Packet a, Packet b) { return a.due != b.due ? a.due < b.due : a.order < b.order; }
static void push(Packet p) {
  int i = ++held;
  for (; i > 1 && before(p, heap[i / 2]); i /= 2) heap[i] = heap[i / 2];
  heap[i] = p;
}
static void pop(void) {
  Packet p = heap[held--];
  int i = 1;
  for (int c; (c = 2 * i) <= held && before(heap[c += c < held && before(heap[c + 1], heap[c])], p);
       i = c)
    heap[i] = heap[c];
  heap[i] = p;
}
// When the packet has passed that link, or 0 if it is lost there.
static long pass(volatile Weather* w, long* busy, long t, int size) {
  if (!t || drand48() * 100 < w->loss) return 0;
  if (w->kbit > 0) {
    if (*busy - t > w->queue * 1e6) return 0;
    t = *busy = (*busy > t ? *busy : t) + (long)(size * 8e6 / w->kbit);
  }
  return t + (long)((w->delay + drand48() * w->jitter) * 1e6);
}
int main(int argc, char** argv) {
  int n = atoi(argv[1]), file = open("weather", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 256 * sizeof(Weather))) return 1;
  volatile Weather* w = mmap(0, 256 * sizeof(Weather), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (argc > 2) {
    for (int i = 0; i < 5; i++) ((volatile double*)&w[n])[i] = i + 2 < argc ? atof(argv[i + 2]) : 0;
    return 0;
  }
  srand48(now());
  struct pollfd fds[256];
  for (int i = 0; i < n; i++) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    sprintf(request.ifr_name, "tun%d", i + 1);
    fds[i] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN};
    if (ioctl(fds[i].fd, TUNSETIFF, &request)) return perror("tun"), 1;
  }
  puts("up"), fflush(stdout);
  for (unsigned char bytes[65536];;) {
    long wait = held ? heap[1].due - now() : 100000000;
    ppoll(fds, n, &(struct timespec){0, wait < 0 ? 0 : wait > 1e8 ? 1e8 : wait}, 0);
    for (int i = 0; i < n; i++)
      for (int size, turn = 0;
           fds[i].revents && turn < 64 && (size = read(fds[i].fd, bytes, sizeof bytes)) > 0;
           turn++) {
        int to = bytes[19];
        if (bytes[0] >> 4 != 4 || to < 1 || to > n) continue;
        long t = pass(
            &w[to], &free_at[to][1],
            pass(&w[0], &free_at[0][0], pass(&w[i + 1], &free_at[i + 1][0], now(), size), size),
            size);
        if (t) push((Packet){t, order++, to - 1, size, memcpy(malloc(size), bytes, size)});
      }
    for (long t = now(); held && heap[1].due <= t; pop()) {
      if (write(fds[heap[1].to].fd, heap[1].bytes, heap[1].size)) {
      }
      free(heap[1].bytes);
    }
  }
}
