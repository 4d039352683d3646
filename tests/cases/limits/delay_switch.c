// A network of TUN devices tun1..tunN that loses, repeats, delays and reorders. It reads its
// weather from the file "weather".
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
  long due;
  int to, size;
  char* bytes;
} Packet;
static Packet heap[1 << 20];
static int held;
static long now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1000000000L + t.tv_nsec;
}
static void push(Packet p) {
  int i = ++held;
  for (; i > 1 && heap[i / 2].due > p.due; i /= 2) heap[i] = heap[i / 2];
  heap[i] = p;
}
static void pop(void) {
  Packet p = heap[held--];
  int i = 1;
  for (int c;
       (c = 2 * i) <= held && heap[c += c < held && heap[c + 1].due < heap[c].due].due < p.due;
       i = c)
    heap[i] = heap[c];
  heap[i] = p;
}
int main(int argc, char** argv) {
  int n = atoi(argv[1]);
  struct pollfd fds[256];
  // Parts in 10,000, and microseconds. A straggler, or a second copy, is late by up to `late`.
  volatile struct {
    int loss, repeat, straggle, delay, jitter, late;
  }* w = mmap(0, 24, PROT_READ, MAP_SHARED, open("weather", O_RDONLY), 0);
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
        if (bytes[0] >> 4 != 4 || bytes[19] < 1 || bytes[19] > n || rand() % 10000 < w->loss)
          continue;
        for (int copy = rand() % 10000 < w->repeat; copy >= 0; copy--) {
          long delay = w->delay + rand() % (w->jitter + 1) +
                       (copy || rand() % 10000 < w->straggle ? rand() % (w->late + 1) : 0);
          push((Packet){now() + 1000 * delay, bytes[19] - 1, size,
                        memcpy(malloc(size), bytes, size)});
        }
      }
    for (long t = now(); held && heap[1].due <= t; pop()) {
      if (write(fds[heap[1].to].fd, heap[1].bytes, heap[1].size)) {
      }
      free(heap[1].bytes);
    }
  }
}
