#include "mpi/file/joint_access.hpp"

#include "mpi/collective/algorithm/whole_group.hpp"
#include "mpi/file/fence.hpp"
#include "mpi/file/merge.hpp"

namespace tidelock::mpi::file {
namespace {

using collective::Exchange;
using collective::Routine;

// Merging copies each byte about this often, and costs each rank as much again as reading so many.
constexpr std::int64_t kCopiesInMerge = 3;
constexpr std::int64_t kBytesPerMerge = 128 << 10;

// What all ranks must know to choose the same way.
struct Outlook {
  void add(const Outlook& lower) {
    survey.add(lower.survey);
    hints = lower.hints;
    unmerged |= lower.unmerged;
    refused |= lower.refused;
    writers += lower.writers;
    active += lower.active;
  }

  bool favours_merging(int ranks) const {
    if (!hints.merges || unmerged || !survey.ascends || active < 2) return false;
    if (writers > 0) return survey.bytes / survey.blocks < hints.chunk_bytes / 4;
    return survey.bytes_with_gaps > kCopiesInMerge * survey.bytes + ranks * kBytesPerMerge;
  }

  Survey survey;
  Hints hints;
  bool unmerged = false;
  bool refused = false;
  int writers = 0;
  int active = 0;  // ranks that have any bytes
};

template <class T>
Routine share(Exchange& exchange, T& value) {
  const collective::Fold fold{
      [](MutableBytes higher, Bytes lower) {
        reinterpret_cast<T*>(higher.data())->add(*reinterpret_cast<const T*>(lower.data()));
      },
      sizeof value, false};
  const MutableBytes bytes = std::as_writable_bytes(std::span(&value, 1));
  Routine routine = collective::whole_group::allreduce(exchange, fold, bytes, bytes);
  co_await routine;
}

// A failed exchange destroys its routine, even while the program is in some other call.
struct Departure {
  ~Departure() {
    if (early) file.end_merges();
  }

  File& file;
  bool early = true;
};

}  // namespace

JointAccess::JointAccess(File& file, const Operands& operands)
    : file_(file.shared_from_this()), verdict_(*file.comm) {
  verdict_.attempt([&] {
    // If one rank has been replaced, none is to write.
    if (operands.direction == Direction::kWrite) refuse_if_replaced();
    access_.emplace(file, operands);
  });
}

void JointAccess::place(const std::function<MPI_Offset()>& find) {
  verdict_.attempt([&] {
    access_->place_at(find());
    unmerged_ = access_->need != Guard::Need::kNone || file_->is_copy;
    // A merger could not tell this rank where the file ends without a message more.
    if (access_->direction == Direction::kRead && !unmerged_ && !access_->walk.done()) {
      const std::int64_t size = file_->size_now();
      unmerged_ = size == 0;  // as a device says, whatever it holds
      if (size > 0) access_->walk.stop_at(size);
    }
  });
}

Routine JointAccess::run(Exchange& exchange) {
  Departure departure{*file_};
  Routine routine = transfer(exchange);
  co_await routine;
  departure.early = false;
}

Routine JointAccess::transfer(Exchange& exchange) {
  const int ranks = file_->comm->size();
  const auto run_alone = [&] { verdict_.attempt([&] { access_->run_alone(); }); };
  Outlook all{.hints = file_->hints, .unmerged = unmerged_ || at_once_};
  if (verdict_.good()) {
    all.survey = Survey::of(access_->walk);
    all.writers = access_->direction == Direction::kWrite ? 1 : 0;
    all.active = access_->walk.done() ? 0 : 1;
  }
  if (at_once_) run_alone();
  all.refused = !verdict_.good();
  co_await share(exchange, all);
  if (!all.refused && all.writers % ranks != 0) {
    verdict_.note(Error(MPI_ERR_NOT_SAME, "some ranks read while others write"));
  } else if (!all.refused && all.favours_merging(ranks)) {
    Merge merge(exchange, *file_, *access_, all.hints, all.survey.span, verdict_);
    entrusted_ = all.writers > 0;
    co_await merge.run();
  } else if (!all.refused) {
    if (!at_once_) run_alone();
    if (all.writers == 0) co_return;  // nobody's result depends on another's
  }
  co_await share(exchange, verdict_);
  // A rank that failed before this point waits for everybody's end_merges(), so none may succeed.
  if (std::exchange(entrusted_, false)) co_await share(exchange, verdict_);
}

std::int64_t JointAccess::finish() {
  verdict_.throw_if_bad(*file_->comm);
  return access_->payload.finish();
}

}  // namespace tidelock::mpi::file
