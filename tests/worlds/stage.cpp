// Makes a machine's arena, adds worlds to it, and runs a program as each rank of the last two.
// There is no engine, so the ranks can only send short messages within the machine.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/wait.h>

#include <string>

#include "engine/local/arena.hpp"

using namespace tidelock;  // NOLINT(google-build-using-namespace)

int main(int /*argc*/, char** argv) try {
  const Job start{.machines = {{.name = "here", .slots = 6}, {.name = "there", .slots = 1000}},
                  .machine_of = {0, 1}};
  Directory directory(start);
  engine::Arena arena(directory, 0, {});
  const auto add = [&](std::vector<SlotRun> slots) {
    const WorldId id = directory.add_world({.slots = std::move(slots)});
    arena.add_ranks(directory);
    return directory.world(id).first;
  };
  for (int world = 0; world < 5; ++world) add({{1, SlotId{0}, 1000}});  // so the table has to move
  const Rank first = add({{0, SlotId{4}, 2}, {0, SlotId{1}, 1}});
  add({{0, SlotId{2}, 2}});

  checked(fcntl(arena.fd(), F_SETFD, 0), "fcntl");
  setenv(wire::kArenaVariable, std::to_string(arena.fd()).c_str(), 1);
  setenv(wire::kBellVariable, std::to_string(eventfd(0, EFD_NONBLOCK)).c_str(), 1);
  for (Rank rank = first; rank < directory.ranks(); ++rank) {
    arena.open_mailbox(directory, rank);
    setenv(wire::kRankVariable, std::to_string(rank).c_str(), 1);
    if (fork() == 0) _exit(execv(argv[1], argv + 1));
  }
  int failures = 0;
  for (int status = 0; wait(&status) > 0;) failures += status != 0 ? 1 : 0;
  return failures;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
