/* Bytes that no code makes smaller, so that each copy takes their whole size. */
#include <stdlib.h>

static void fill_with_noise(char* bytes, long size) {
  for (long i = 0; i < size / 8; i++) ((long*)bytes)[i] = random() << 32 ^ random();
}
