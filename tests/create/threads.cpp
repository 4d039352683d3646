// Threads that start after MPI_Win_create and are there at MPI_Win_free. The cases named "declared"
// ask MPI for threads. The rest do not, as many programs with OpenMP do not.
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <thread>
#include <utility>

#include "create/pages.hpp"
#include "harness/sleepers.hpp"

using namespace test;

namespace {

using namespace std::chrono_literals;

void must_end(const std::future<void>& thread) {
  CHECK_MSG(thread.wait_for(20s) == std::future_status::ready, "a thread was never woken");
}

pthread_mutex_t* robust_mutex_at(std::uint64_t& place) {
  pthread_mutexattr_t kind;
  pthread_mutexattr_init(&kind);
  pthread_mutexattr_setrobust(&kind, PTHREAD_MUTEX_ROBUST);
  auto* mutex = reinterpret_cast<pthread_mutex_t*>(&place);
  CHECK_EQ(pthread_mutex_init(mutex, &kind), 0);
  return mutex;
}

void pass_through(pthread_mutex_t* mutex) {
  CHECK_EQ(pthread_mutex_lock(mutex), 0);
  CHECK_EQ(pthread_mutex_unlock(mutex), 0);
}

CASE(sleepers_beside_and_inside_a_window_are_woken) {
  const Words words = map_pages(16);
  pthread_mutex_t* beside = robust_mutex_at(words[0]);
  auto* inside = reinterpret_cast<sem_t*>(&words[8 * kPageWords]);
  CHECK_EQ(sem_init(inside, 1, 0), 0);
  MPI_Win win = create(words.subspan(64));
  CHECK_EQ(pthread_mutex_lock(beside), 0);
  const auto locker = start_sleeper([&] { pass_through(beside); });
  const auto waiter = start_sleeper([&] { CHECK_EQ(sem_wait(inside), 0); });
  CHECK_MPI(MPI_Win_free(&win));
  CHECK_EQ(pthread_mutex_unlock(beside), 0);
  CHECK_EQ(sem_post(inside), 0);
  must_end(locker);
  must_end(waiter);
}

// The disk writes to whatever pages the buffer had when the read began.
CASE(no_direct_read_is_lost) {
  constexpr std::size_t kPages = 8;
  std::vector<std::uint64_t> expected(kPages * kPageWords);
  std::ifstream("/proc/self/exe").read(reinterpret_cast<char*>(expected.data()), kPages * kPage);
  std::vector<std::pair<MPI_Win, Words>> windows;
  for (int i = 0; i < 10; ++i) {
    const Words words = map_pages(kPages);
    windows.emplace_back(create(words), words);
  }
  const int file = open("/proc/self/exe", O_RDONLY | O_DIRECT);
  CHECK(file >= 0 || errno == EINVAL);
  for (auto& window : windows) {
    const Words words = window.second;
    std::atomic<bool> reading = false;
    const std::jthread reader([&](const std::stop_token& stop) {
      while (file >= 0 && !stop.stop_requested()) {
        std::ranges::fill(words, 0);
        reading = true;
        CHECK(pread(file, words.data(), words.size_bytes(), 0) == kPages * kPage);
        CHECK_MSG(std::ranges::equal(words, expected), "a direct read was lost");
      }
    });
    while (file >= 0 && !reading) std::this_thread::yield();
    CHECK_MPI(MPI_Win_free(&window.first));
  }
  close(file);
}

// Ends this thread, and runs `next` in another once it is gone.
void hand_over(std::function<void()> next) {
  pthread_t thread{};
  static pthread_t before;
  static std::function<void()> body;
  before = pthread_self();
  body = std::move(next);
  const auto start = [](void*) -> void* {
    CHECK_EQ(pthread_join(before, nullptr), 0);
    std::exchange(body, {})();
    return nullptr;
  };
  CHECK_EQ(pthread_create(&thread, nullptr, start, nullptr), 0);
  pthread_exit(nullptr);
}

// The engine reaches a program's own memory through one of the process's threads.
CASE(declared_threads_keep_a_window_beyond_the_first) {
  static const Words words = map_pages(4, MAP_SHARED | MAP_ANONYMOUS);
  static MPI_Win win = create(words);
  hand_over([] {
    exchange(win, words, 2);
    hand_over([] {
      exchange(win, words, 3);
      live_through(map_pages(4, MAP_SHARED | MAP_ANONYMOUS));
      CHECK_MPI(MPI_Win_free(&win));
      _exit(leave_job());
    });
  });
}

}  // namespace

int main(int argc, char** argv) { return run_program(argc, argv); }
