// Usage: ends early|late HOW [NUMBER]. Ends in one of many ways, before or after MPI_Finalize.
// In an ensemble only the first attempt does so.
#define _GNU_SOURCE  // NOLINT(bugprone-reserved-identifier)
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>

static int dies_in_destructor;

__attribute__((destructor)) static void last_work(void) {
  if (dies_in_destructor) raise(SIGKILL);
}

static ssize_t die_in_write(void* cookie, const char* text, size_t bytes) {
  (void)cookie, (void)text, (void)bytes;
  return raise(SIGKILL);
}

// The new program prints what it was given.
static void become_shell(const char* how) {
  char script[] = "echo $0 $WORD";
  char* words[] = {"sh", "-c", script, "became", NULL};
  char* settings[] = {"WORD=another", NULL};
  if (!strcmp(how, "execle")) execle("/bin/sh", "sh", "-c", script, "became", NULL, settings);
  if (!strcmp(how, "execve")) execve("/bin/sh", words, settings);
  if (!strcmp(how, "execvpe")) execvpe("sh", words, settings);
  if (!strcmp(how, "fexecve")) fexecve(open("/bin/sh", O_RDONLY), words, settings);
  setenv("WORD", "another", 1);
  if (!strcmp(how, "execl")) execl("/bin/sh", "sh", "-c", script, "became", NULL);
  if (!strcmp(how, "execlp")) execlp("sh", "sh", "-c", script, "became", NULL);
  if (!strcmp(how, "execv")) execv("/bin/sh", words);
  if (!strcmp(how, "execvp")) execvp("sh", words);
}

static void run_children(void) {
  if (fork() == 0) _exit(0);
  wait(NULL);
  if (fork() == 0) execlp("true", "true", NULL);
  wait(NULL);
  if (fork() == 0) exit(0);
  wait(NULL);
}

int main(int argc, char** argv) {
  const char* attempt = getenv("TIDELOCK_ATTEMPT");
  const int is_retry = attempt != NULL && strcmp(attempt, "1") != 0;
  const char* how = argv[2];
  const int number = argc > 3 ? (int)strtol(argv[3], NULL, 10) : 0;
  MPI_Init(NULL, NULL);
  if (is_retry || !strcmp(argv[1], "late")) MPI_Finalize();
  if (is_retry) return 0;
  if (!strcmp(how, "_exit")) _exit(number);
  if (!strcmp(how, "abort")) MPI_Abort(MPI_COMM_WORLD, number);
  if (!strcmp(how, "_Exit")) _Exit(number);
  if (!strcmp(how, "quick_exit")) quick_exit(number);
  if (!strcmp(how, "children")) run_children();
  if (!strcmp(how, "failed_exec")) execl("/", "/", NULL);
  if (!strcmp(how, "raise") || !strcmp(how, "children") || !strcmp(how, "failed_exec"))
    raise(number);
  if (!strcmp(how, "flush"))
    fputs("result", fopencookie(NULL, "w", (cookie_io_functions_t){.write = die_in_write}));
  dies_in_destructor = !strcmp(how, "destructor");
  become_shell(how);
  return number;
}
