#include "mpi/file/others_locks.hpp"

#include <mpi-ext.h>

#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/port/listeners.hpp"
#include "mpi/port/news.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {
namespace {

// One confirmation serves all who asked before it began.
class Answerer final : message::Task {
 public:
  void add(Rank asker, std::uint64_t number) {
    later_.emplace_back(asker, number);
    schedule_with_callouts();
  }

  void advance() override {
    if (std::exchange(is_advancing_, true)) return;  // a confirmation takes input
    while (!served_.empty() || !later_.empty()) {
      if (served_.empty()) served_.swap(later_);
      const auto answer = try_to_confirm();
      if (!answer) break;
      confirmation_.reset();
      for (const auto& [asker, number] : served_) port::Canvass::answer(asker, number, *answer);
      served_.clear();
    }
    if (served_.empty()) unschedule();
    is_advancing_ = false;
  }

 private:
  using Askers = std::vector<std::pair<Rank, std::uint64_t>>;

  std::optional<port::Canvass::Answer> try_to_confirm() try {
    if (!confirmation_) confirmation_.emplace();
    return confirmation_->test() ? std::optional(port::Canvass::Answer{MPI_SUCCESS}) : std::nullopt;
  } catch (const Error& error) {
    return port::Canvass::Answer{static_cast<std::uint64_t>(error.error_class()),
                                 std::string(error.message())};
  } catch (const std::bad_alloc&) {
    return port::Canvass::Answer{MPI_ERR_NO_MEM, "out of memory"};
  }

  Askers served_;
  Askers later_;
  std::optional<Confirmation> confirmation_;
  bool is_advancing_ = false;
};

Answerer& answerer = *new Answerer;

}  // namespace

// As bits. An engine that is lost or late may have taken a lock from anybody.
std::optional<std::uint64_t> OthersLocks::suspects() {
  std::uint64_t bits = 0;
  bool is_complete = true;
  for (const auto& [rank, has_survivor] : contacts_) {
    if (!has_survivor) return UINT64_MAX;
    const auto* answer = engines_.ask(rank);
    is_complete &= answer != nullptr;
    if (answer != nullptr) bits |= answer->value;
  }
  if (is_complete) return bits;
  return read_clock() - began_ < timing::kAnswerWait ? std::nullopt : std::optional(UINT64_MAX);
}

bool OthersLocks::test() {
  if (group_.size() == 1) return true;
  if (port::expelled()) throw Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled");
  stopped_.reset();
  const auto bits = suspects();
  if (!bits) return false;
  bool is_complete = true;
  for (int index = 0; index < group_.size(); ++index) {
    const Rank rank = group_.job_rank(index);
    if (rank == port::my_rank() || (*bits & wire::Canvass::bit_of(rank)) == 0) continue;
    if (port::lost(rank)) throw Error(MPIX_ERR_PROC_FAILED, "rank {} has failed", index);
    if (const auto* answer = ranks_.ask(rank); answer == nullptr) {
      is_complete = false;
      if (is_stopped(rank, Patience::kBounded)) stopped_ = rank;
    } else if (answer->value != MPI_SUCCESS) {
      throw Error(static_cast<int>(answer->value), "at rank {}, {}", index, answer->text);
    }
  }
  return is_complete;
}

void advance_answers() { answerer.advance(); }

void answer_for_own_locks() {
  port::listeners.canvasses = [](const wire::Record& question) {
    answerer.add(question.header.source, question.as<wire::Canvass>().value().number);
  };
}

}  // namespace tidelock::mpi::file
