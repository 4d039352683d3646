/* Preloaded. A task of srun takes 2 s to say that its program has ended, as on a busy host. */
#include <string.h>
#include <unistd.h>

__attribute__((constructor)) static void delay(int argc, char** argv) {
  if (argc > 1 && !strcmp(argv[1], "--srun-stay")) sleep(2);
}
