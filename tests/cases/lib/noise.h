/* Bytes that no code makes smaller, so that they take their whole size on a link or in a copy. */
#include <stdlib.h>

static void fill_with_noise(char* bytes, long size) {
  for (long i = 0; i < size / 8; i++) ((long*)bytes)[i] = random() << 32 ^ random();
}
