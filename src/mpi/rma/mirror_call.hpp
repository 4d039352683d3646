// One of this rank's calls about the name of a mirrored window.
#pragma once

#include <optional>
#include <vector>

#include "wire/mirror.hpp"

namespace tidelock::mpi::rma {

class MirrorCall {
 public:
  using Outcome = wire::MirrorOutcome;
  using Task = wire::MirrorTask;

  // Throws MPI_ERR_ARG for a bad name.
  MirrorCall(Task task, std::string_view name, wire::MirrorUse use = wire::MirrorUse::kAny,
             Rank closed = 0);
  ~MirrorCall();
  MirrorCall(const MirrorCall&) = delete;
  MirrorCall& operator=(const MirrorCall&) = delete;

  static void hear(const wire::MirrorResult& result);

  // In place of the present task. Its result may still come.
  void ask(Task task);
  // None until the call is over. It does not poll.
  std::optional<Outcome> test() const;
  Outcome await() const;
  // Waits, and throws the error for any outcome but kDone.
  void check() const;
  // That was opened, or that kPeek has found.
  bool has_target() const { return target_.has_value(); }
  Rank target() const { return *target_; }
  // By kListTasks.
  const std::vector<std::int64_t>& listed() const { return listed_; }

 private:
  wire::MirrorCall asked_;
  Task task_{};
  std::optional<Rank> target_;
  std::optional<Outcome> outcome_;
  std::vector<std::int64_t> listed_;
};

// No window of that name up to this number is there any more.
std::uint64_t last_dropped(std::string_view window);

}  // namespace tidelock::mpi::rma
