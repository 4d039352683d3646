// For private_mapping.sh: slow_file PATH SECONDS. Mounts a file of zeroes over PATH, by FUSE, and
// makes "mounted". Its first read after "stalled" has appeared takes SECONDS.
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

enum { kBytes = 1 << 20 };
static int device;
static struct {
  struct fuse_in_header header;
  struct fuse_read_in read;
  char rest[kBytes];
} request;

static void answer(int error, void* body, size_t size) {
  struct fuse_out_header header = {sizeof header + size, -error, request.header.unique};
  writev(device, (struct iovec[]){{&header, sizeof header}, {body, size}}, 2);
}

int main(int argc, char** argv) {
  static char zeroes[kBytes];
  struct fuse_init_out start = {.major = 7, .minor = 26, .max_write = 4096};
  struct fuse_attr_out file = {
      .attr_valid = 60, .attr = {.ino = 1, .size = kBytes, .mode = S_IFREG | 0666, .nlink = 1}};
  struct fuse_open_out opened = {0};  // so each open evicts the pages
  char options[96];
  int seconds = atoi(argv[2]);
  device = open("/dev/fuse", O_RDWR);
  snprintf(options, sizeof options, "fd=%d,rootmode=100000,user_id=0,group_id=0,allow_other",
           device);
  if (mount("slow", argv[1], "fuse", 0, options) != 0) return perror("mount"), 2;
  close(creat("mounted", 0600));
  while (read(device, &request, sizeof request) > 0) {
    switch (request.header.opcode) {
      case FUSE_INIT:
        answer(0, &start, sizeof start);
        break;
      case FUSE_GETATTR:
      case FUSE_SETATTR:
        answer(0, &file, sizeof file);
        break;
      case FUSE_OPEN:
        answer(0, &opened, sizeof opened);
        break;
      case FUSE_READ:
        if (access("stalled", F_OK) == 0) sleep(seconds), seconds = 0;
        answer(0, zeroes, request.read.size);
        break;
      default:
        answer(ENOSYS, 0, 0);
    }
  }
}
