// Runs a queue's epochs on its mirrored window, by the calls that any program could make.
#pragma once

#include <mpi.h>

#include <string>

#include "base/clock.hpp"
#include "mpi/queue/drops.hpp"
#include "protocol/queue/host.hpp"

namespace tidelock::mpi::queue {

// The queue was dropped after this rank had opened it.
struct Dropped {};

// Goes on handling input.
void sleep_until(Time end);
// The same, for a time that grows with `round`. `rivals` is how many ranks may be polling the same
// window.
void back_off(int round, std::int64_t rivals = 1);

// Its calls throw Error or Dropped. If the queue is lost, they end the job.
class WindowHost final : public protocol::queue::Host {
 public:
  // If there is no such queue, it makes one of so many bytes, or else throws MPI_ERR_ARG.
  WindowHost(std::string name, std::optional<std::int64_t> bytes_if_new);
  WindowHost(const WindowHost&) = delete;
  WindowHost& operator=(const WindowHost&) = delete;

  // Of its window. A later queue of that name has a higher one.
  Rank number() const;
  void await_drops() { drops_.await(); }
  // Throws if this rank has heard that the queue is gone. It sends nothing otherwise.
  void check_news();
  void close();

  bool run(const protocol::queue::Epoch& epoch) override;
  bool revise(
      const std::function<protocol::queue::Epoch(const protocol::queue::Header&)>& plan) override;
  void grow(std::int64_t bytes) override;
  void pause(int round) override { back_off(round); }
  Time now() override { return read_clock(); }
  protocol::queue::Standing standing(Rank rank) override;
  std::optional<protocol::queue::Word> losses() override;
  void begin_drop(protocol::queue::Task task) override { drops_.begin(task); }
  std::vector<protocol::queue::Task> take_dropped() override { return drops_.take_dropped(); }

 private:
  // Null if there is no such queue.
  MPI_Win open(std::int64_t bytes, bool may_make) const;
  MPI_Win find_or_make(std::optional<std::int64_t> bytes_if_new) const;
  [[noreturn]] void throw_for_absence() const;
  bool try_locked(const std::function<void()>& body);
  void issue(const protocol::queue::Operation& operation);

  const std::string name_;
  MPI_Win win_;
  Drops drops_{name_, number()};
};

}  // namespace tidelock::mpi::queue
