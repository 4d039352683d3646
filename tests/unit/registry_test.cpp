// The notes by which the tool finds a host's jobs.
#include "launch/watch/registry.hpp"

#include <gtest/gtest.h>

#include <atomic>
#include <thread>

namespace tidelock::launch {
namespace {

TEST(Registry, AJobIsFoundWhileItsNoteIsWrittenAgain) {
  const std::filesystem::path folder = testing::TempDir() + "notes-" + std::to_string(getpid());
  setenv("TIDELOCK_RUN_DIR", folder.c_str(), 1);
  Plan plan{.hosts = {{.name = "first"}}, .programs = {{.command = {"model"}}}};
  {
    const Registration agent(plan, true, true);
    std::atomic<bool> is_written = false;
    const std::jthread launcher([&] {
      // The shorter note is written over the longer one's start.
      for (MachineId round = 1; round < 200; ++round) {
        plan.hosts.resize(1 + round % 2, {.name = std::string(1 << 18, 'x'), .added_as = round});
        const Registration again(plan, true, true);
      }
      is_written = true;
    });
    while (!is_written) ASSERT_EQ(list_job_notes().size(), 1);
  }
  unsetenv("TIDELOCK_RUN_DIR");
  std::filesystem::remove(folder);
}

}  // namespace
}  // namespace tidelock::launch
