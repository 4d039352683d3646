#include "engine/local/pager.hpp"

#include <pthread.h>
#include <sched.h>
#include <sys/uio.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <thread>

#include "base/clock.hpp"
#include "data/strided.hpp"
#include "protocol/timing.hpp"

namespace tidelock::engine {
namespace {

// Pages that are in memory take microseconds, which is worth a wait. But others need the caller
// too.
constexpr Time kLongestWait = 2ms;
constexpr Time kMostWaitInTick = timing::kTick / 2;
constexpr Time kFreshFor = 10 * timing::kTick;

// The kernel pins the rank's pages first, and only then finds that our side has no memory.
void fault_in(const Pager::Errand& errand) {
  for (const auto& [start, end] : errand.pages) {
    const iovec nowhere{nullptr, end - start};
    const iovec pages{byte_at(nullptr, static_cast<std::int64_t>(start)), end - start};
    (errand.writes ? process_vm_writev : process_vm_readv)(errand.thread, &nowhere, 1, &pages, 1,
                                                           0);
  }
}

}  // namespace

struct Pager::Desk {
  struct Job {
    Errand errand;
    std::optional<Time> done_at;
  };

  void serve() {
    pthread_setname_np(pthread_self(), "tidelock-pager");
    for (std::unique_lock lock(mutex); !closed;) {
      const auto job = std::ranges::find(jobs, std::optional<Time>(), &Job::done_at);
      if (job == jobs.end()) {
        changed.wait(lock);
        continue;
      }
      lock.unlock();
      fault_in(job->errand);
      lock.lock();
      job->done_at = read_clock();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  std::list<Job> jobs;  // only those that are done are ever removed
  bool closed = false;
};

Pager::~Pager() {
  if (!desk_) return;
  const std::lock_guard lock(desk_->mutex);
  desk_->closed = true;
  desk_->changed.notify_all();
}

bool Pager::start() try {
  auto desk = std::make_shared<Desk>();
  std::thread([desk] { desk->serve(); }).detach();
  desk_ = std::move(desk);
  return true;
} catch (const std::system_error&) {
  return false;
}

bool Pager::has_done(const Errand& errand) {
  if (!desk_ && !start()) return true;  // the caller must risk the wait itself
  std::unique_lock lock(desk_->mutex);
  std::list<Desk::Job>& jobs = desk_->jobs;
  const Time now = read_clock();
  jobs.remove_if([&](const auto& job) { return now - job.done_at.value_or(now) > kFreshFor; });
  const auto take = [&](auto job) {
    if (!job->done_at) return false;
    jobs.erase(job);
    return true;
  };
  if (const auto known = std::ranges::find(jobs, errand, &Desk::Job::errand); known != jobs.end()) {
    return take(known);
  }
  const bool idle = jobs.empty() || jobs.back().done_at;
  const auto job = jobs.insert(jobs.end(), {errand});
  desk_->changed.notify_all();
  if (now - round_began_ >= timing::kTick) {
    round_began_ = now;
    waited_ = {};
  }
  if (!idle || waited_ >= kMostWaitInTick) return false;
  while (!job->done_at && read_clock() - now < kLongestWait) {
    lock.unlock();
    sched_yield();
    lock.lock();
  }
  waited_ += read_clock() - now;
  return take(job);
}

}  // namespace tidelock::engine
