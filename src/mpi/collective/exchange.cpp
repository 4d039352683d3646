// Runs one collective at one rank.
#include "mpi/collective/exchange.hpp"
#include "mpi/port/reserve.hpp"

#include <new>
#include <vector>

namespace tidelock::mpi::collective {
namespace {

// Finished transfers, kept so that a message costs no allocation.
template <class Transfer>
class Spares {
 public:
  std::unique_ptr<Transfer> take() {
    if (spares_.empty()) return std::make_unique<Transfer>();
    std::unique_ptr<Transfer> transfer = std::move(spares_.back());
    spares_.pop_back();
    return transfer;
  }

  void give_back(std::unique_ptr<Transfer> transfer) {
    if (spares_.size() < kMost) spares_.push_back(std::move(transfer));
  }

 private:
  static constexpr std::size_t kMost = 128;
  std::vector<std::unique_ptr<Transfer>> spares_;
};

// Never destroyed, because a transfer's destructor uses the message layer.
auto& spare_sends = *new Spares<message::Send>;
auto& spare_receives = *new Spares<message::Receive>;

MachineGroups machine_groups_of(const Group& group) {
  return {group.size(), group.my_rank(),
          [&](int rank) { return port::machine_of(group.job_rank(rank)); }};
}

}  // namespace

Exchange::Exchange(Comm& comm, Form form)
    : comm_(comm), form_(form), sequence_(comm.collective_sequence++), watch_(comm, sequence_) {
  if (!comm.collectives) {
    comm.collectives =
        std::make_shared<CollectiveState>(CollectiveState{machine_groups_of(*comm.group)});
  }
  if (form == Form::kBlocking) shared_buffer_ = comm.collectives->shared_buffer.get();
}

void Exchange::begin(Routine routine) {
  watch_ = Watch(comm_, sequence_, runs_++);
  error_ = watch_.obstacle();
  doomed_ = error_.has_value();
  routine_ = std::move(routine);
  resume_at_ = routine_.handle();
}

bool Exchange::advance() noexcept {
  try {
    if (collect()) {
      resume_at_.resume();
      if (routine_.handle().done()) {
        routine_ = {};
        return true;
      }
    }
    const std::optional<Error> reason = doomed_ ? error_ : watch_.reason_to_stop_waiting();
    if (!reason) return false;
    give_up(*reason);
  } catch (const Error& error) {
    give_up(error);
  } catch (const std::bad_alloc&) {
    give_up_for_memory("a collective could not get its working memory");
  } catch (const std::exception& cause) {
    give_up(Error(MPI_ERR_OTHER, "a collective was interrupted: {}", cause.what()));
  }
  return true;
}

port::Awaited Exchange::awaited() const {
  port::Awaited all{port::Activity::kCollective};
  if (awaits_shared_buffer_) all.ranks = shared_buffer_->laggards();
  for (const Incoming& incoming : receives_)
    all.ranks.push_back(incoming.transfer->awaited().ranks[0]);
  for (const auto& send : sends_) all.ranks.push_back(send->awaited().ranks[0]);
  return all;
}

void Exchange::give_up(const Error& error) {
  sends_.clear();
  receives_.clear();
  routine_ = {};
  error_ = error;
  watch_.give_up(error);
}

void Exchange::give_up_for_memory(const char* reason) {
  const port::UseOfReserve use;  // telling the others takes a little
  give_up(Error(MPI_ERR_NO_MEM, "{}", reason));
}

void Exchange::doom(const Error& error) {
  if (!std::exchange(doomed_, true)) error_ = error;
}

void Exchange::check_shared_buffer() {
  awaits_shared_buffer_ = !shared_buffer_->holds();
  if (!awaits_shared_buffer_ || comm_.failed().empty()) return;
  for (const Rank rank : shared_buffer_->laggards()) {
    if (port::failed(rank)) doom(message::obstacle(comm_.context, rank).value());
  }
}

// Retires the finished transfers. Returns whether the routine can go on.
bool Exchange::collect() {
  if (awaits_shared_buffer_) check_shared_buffer();
  for (std::size_t i = sends_.size(); i-- > 0;) {
    if (!sends_[i]->done()) continue;
    if (const Error* error = sends_[i]->error()) doom(*error);
    std::swap(sends_[i], sends_.back());
    spare_sends.give_back(std::move(sends_.back()));
    sends_.pop_back();
  }
  for (std::size_t i = receives_.size(); i-- > 0;) {
    const auto& [transfer, expected] = receives_[i];
    if (!transfer->done()) continue;
    if (const Error* error = transfer->error(); error == nullptr) {
      check_size(status_bytes(transfer->status), expected);
    } else if (error->error_class() != MPI_ERR_TRUNCATE) {
      doom(*error);
    } else if (!error_) {
      error_ = *error;
    }
    std::swap(receives_[i], receives_.back());
    spare_receives.give_back(std::move(receives_.back().transfer));
    receives_.pop_back();
  }
  return (sends_.empty() || !awaits_sends_) && receives_.empty() && !awaits_shared_buffer_ &&
         !doomed_;
}

bool Exchange::check_size(std::size_t actual, std::size_t expected) {
  if (actual != expected && !error_) {
    error_ = Error(actual > expected ? MPI_ERR_TRUNCATE : MPI_ERR_COUNT,
                   "the ranks disagree on the amount of data: {} bytes came in place of {}", actual,
                   expected);
  }
  return actual == expected;
}

Rank Exchange::job_rank(int peer) const {
  return peer < comm_.size() ? comm_.group->job_rank(peer)
                             : comm_.remote_group->job_rank(peer - comm_.size());
}

message::Send& Exchange::next_send() { return *sends_.emplace_back(spare_sends.take()); }

message::Receive& Exchange::next_receive(std::size_t expected) {
  Incoming& incoming = receives_.emplace_back();
  incoming.transfer = spare_receives.take();
  incoming.expected = expected;
  return *incoming.transfer;
}

void Exchange::send(int peer, Bytes bytes) {
  next_send().start(message::collective_to(comm_, job_rank(peer), sequence_),
                    error_ ? Bytes() : bytes);
}

void Exchange::receive(int peer, MutableBytes bytes) {
  next_receive(bytes.size())
      .start(message::collective_from(comm_, job_rank(peer), sequence_), bytes);
}

void Exchange::send_some(int peer, Bytes bytes) {
  if (!bytes.empty()) send(peer, bytes);
}

void Exchange::receive_some(int peer, MutableBytes bytes) {
  if (!bytes.empty()) receive(peer, bytes);
}

void Exchange::send_some(int peer, const Data& data) {
  if (data.size == 0) return;
  next_send().start(message::collective_to(comm_, job_rank(peer), sequence_), data.base, data.count,
                    *data.type);
}

void Exchange::receive_some(int peer, const Data& data) {
  if (data.size == 0) return;
  next_receive(data.size).start(message::collective_from(comm_, job_rank(peer), sequence_),
                                data.base, data.count, *data.type);
}

void Exchange::copy(const Data& to, const Data& from) {
  const bool in_place = to.base == from.base && to.type == from.type;
  if (check_size(from.size, to.size) && to.size > 0 && !in_place) {
    copy_typed(to.base, *to.type, to.count, from.base, *from.type, from.count);
  }
}

}  // namespace tidelock::mpi::collective
