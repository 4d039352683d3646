#include "launch/system/process_state.hpp"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

namespace tidelock::launch {
namespace {

class Child {
 public:
  explicit Child(const std::function<void()>& body) : probe_(fork()) {
    if (probe_.pid() != 0) return;
    body();
    _exit(0);
  }
  ~Child() {
    kill(probe_.pid(), SIGKILL);
    waitpid(probe_.pid(), nullptr, 0);
  }

  void signal(int number) const { kill(probe_.pid(), number); }
  Halt halt() { return probe_.look().value().halt; }
  bool first_thread_has_ended() const {
    std::string line;
    std::getline(std::ifstream("/proc/" + std::to_string(probe_.pid()) + "/stat"), line);
    return line.find(") Z ") != std::string::npos;
  }
  // False if it ends first.
  bool reaches(Halt wanted) {
    Halt seen = halt();
    while (seen != wanted && seen != Halt::kEnded) seen = halt();
    return seen == wanted;
  }

 private:
  ProcessProbe probe_;
};

TEST(ProcessProbe, FollowsAProcessWhoseFirstThreadHasEnded) {
  Child child([] {
    std::thread([] { sleep(60); }).detach();
    syscall(SYS_exit, 0);
  });
  while (!child.first_thread_has_ended()) usleep(1000);
  EXPECT_EQ(child.halt(), Halt::kNone);
  child.signal(SIGSTOP);
  EXPECT_TRUE(child.reaches(Halt::kSignal));
  child.signal(SIGKILL);
  EXPECT_TRUE(child.reaches(Halt::kEnded));
}

TEST(ProcessProbe, SeesACoreDump) {
  std::string pattern;
  std::ifstream("/proc/sys/kernel/core_pattern") >> pattern;
  rlimit limit{};
  getrlimit(RLIMIT_CORE, &limit);
  if (pattern != "core" || limit.rlim_max != RLIM_INFINITY) GTEST_SKIP() << "no plain core files";
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "the core file would hold the shadow memory";
#endif
  const std::filesystem::path folder = testing::TempDir() + "core-" + std::to_string(getpid());
  std::filesystem::create_directory(folder);
  {
    // The dump is cut short as soon as it is seen.
    Child child([&] {
      std::filesystem::current_path(folder);
      limit.rlim_cur = RLIM_INFINITY;
      setrlimit(RLIMIT_CORE, &limit);
      const std::size_t bytes = 1 << 30;
      void* heap = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
      std::memset(heap, 1, bytes);
      std::abort();
    });
    EXPECT_TRUE(child.reaches(Halt::kCoreDump));
  }
  std::filesystem::remove_all(folder);
}

}  // namespace
}  // namespace tidelock::launch
