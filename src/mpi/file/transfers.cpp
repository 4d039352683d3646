// The calls that read and write: by offset or by either pointer, alone or together, in every form.
#include <cstdio>
#include <numeric>

#include "mpi/binding/api.hpp"
#include "mpi/collective/forms.hpp"
#include "mpi/file/joint_access.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi::file {
namespace {

// Moves a pointer back after a failed access, unless it has moved on, so that a retry leaves no
// gap.
using Undo = std::function<void()>;
// Finds the offset of an access of so many etypes, and moves the pointer that it uses.
using Place = std::function<MPI_Offset(File&, MPI_Offset etypes, Undo&)>;

Place at(MPI_Offset offset) {
  return [offset](File& file, MPI_Offset /*etypes*/, Undo& /*undo*/) {
    file.require_seekable();
    return offset;
  };
}

MPI_Offset own_pointer(File& file, MPI_Offset etypes, Undo& undo) {
  file.require_seekable();
  // This may repeat a failed access, whose place depends on the fate of those after it.
  if (file.pointer.is_beyond_failure()) file.drain();
  const MPI_Offset from = file.pointer.get();
  file.pointer.set(from + etypes);
  undo = [&file, from, etypes] { file.pointer.give_back(from, from + etypes); };
  return from;
}

// For independent calls. In a collective one only rank 0 moves it, so any locks will do.
MPI_Offset shared_pointer(File& file, MPI_Offset etypes, Undo& undo) {
  if (file.pointer_locks_are_local) file.refuse_for_local_locks("the shared pointer");
  const MPI_Offset from = file.shared_pointer.advance(etypes);
  undo = [&file, from, etypes] { file.shared_pointer.give_back(from, etypes); };
  return from;
}

template <class Work>
MPI_Status or_undo(const Undo& undo, Work work) try {
  return work();
} catch (const Error&) {
  if (undo) undo();
  throw;
}

MPI_Status status_of(std::int64_t bytes) {
  MPI_Status status = kEmptyStatus;
  set_status_bytes(status, bytes);
  return status;
}

// A program that has not seen its open fail would otherwise lose its output without a word.
File& begin_transfer(MPI_File handle, const Operands& operands) {
  static bool has_spoken = false;
  if (handle == MPI_FILE_NULL && operands.direction == Direction::kWrite &&
      !std::exchange(has_spoken, true)) {
    std::fputs("tidelock: cannot write to a file that is not open\n", stderr);
  }
  return begin_call(handle);
}

MPI_Status alone(MPI_File handle, const Place& place, const Operands& operands) {
  File& file = begin_transfer(handle, operands);
  Access access(file, operands);
  Undo undo;
  return or_undo(undo, [&] {
    access.place_at(place(file, access.etypes(), undo));
    const port::Absence absence;
    access.run_alone();
    return status_of(access.payload.finish());
  });
}

// Without a thread of its own, which would keep windows' pages from moving, it is done at once.
MPI_Request start_alone(MPI_File handle, const Place& place, const Operands& operands) {
  const auto request = std::make_shared<Request>();
  request->status = alone(handle, place, operands);
  request->complete();
  return new_handle(request);
}

MPI_Status run(File& file, JointAccess& access) {
  try {
    collective::run(*file.comm,
                    [&](collective::Exchange& exchange) { return access.run(exchange); });
  } catch (const Error&) {
    port::wait_until([&] { return access.is_over(); });
    throw;
  }
  return status_of(access.finish());
}

MPI_Status jointly(MPI_File handle, const Place& place, const Operands& operands) {
  File& file = begin_transfer(handle, operands);
  JointAccess access(file, operands);
  Undo undo;
  access.place([&] { return place(file, access.etypes(), undo); });
  return or_undo(undo, [&] { return run(file, access); });
}

MPI_Status in_order(MPI_File handle, const Operands& operands) {
  File& file = begin_transfer(handle, operands);
  Comm& comm = *file.comm;
  JointAccess access(file, operands);
  const auto sizes = collective::allgather_value(comm, access.etypes(), comm.size());
  const auto before = [&](int rank) {
    return std::accumulate(sizes.begin(), sizes.begin() + rank, MPI_Offset{0});
  };
  MPI_Offset start = 0;
  const bool refused = std::ranges::min(sizes) < 0;  // nothing moves then, nor does the pointer
  if (comm.rank() == 0 && !refused) {
    // This is never undone, since the call may succeed at other ranks.
    access.place([&] { return start = file.shared_pointer.advance(before(comm.size())); });
  }
  start = collective::bcast_value(comm, start, 0);
  if (comm.rank() != 0 && !refused) access.place([&] { return start + before(comm.rank()); });
  return run(file, access);
}

class JointRequest final : public Request {
 public:
  JointRequest(File& owner, const Place& place, Operands operands) {
    operands.shelter = shelter_.get();
    access_ = std::make_shared<JointAccess>(owner, operands);
    file = owner.handle;
    access_->place([&] { return place(owner, access_->etypes(), undo_); });
    access_->begin_nonblocking();
    exchange_ = collective::start(
        *owner.comm, [shelter = shelter_, access = access_](collective::Exchange& exchange) {
          exchange.keep_to_calls();
          return access->run(exchange);
        });
  }

  port::Awaited awaited() const override {
    const Request* exchange = request_of(exchange_);
    return exchange != nullptr && !exchange->done() ? exchange->awaited() : port::Awaited{};
  }
  void do_without(Rank finalized_peer) override {
    existing_request(exchange_)->do_without(finalized_peer);
  }

  void prepare_status() override {
    if (shelter_ && error() == nullptr) shelter_->store();
  }

  void refresh() override {
    if (!existing_request(exchange_)->check() || !access_->is_over()) return;
    try {
      take_request(exchange_)->wait();
      status = status_of(access_->finish());
      complete();
    } catch (const Error& error) {
      if (undo_) undo_();
      fail(error);
    }
    access_.reset();
  }

 private:
  std::shared_ptr<message::ShelteredBuffers> shelter_ = message::ShelteredBuffers::if_needed();
  std::shared_ptr<JointAccess> access_;
  Undo undo_;
  MPI_Request exchange_ = MPI_REQUEST_NULL;
};

MPI_Request start_jointly(MPI_File handle, const Place& place, const Operands& operands) {
  File& file = begin_transfer(handle, operands);
  const auto request = std::make_shared<JointRequest>(file, place, operands);
  if (file.pending.size() == file.pending.capacity()) {
    std::erase_if(file.pending, [](const auto& old) { return old.expired(); });
    file.pending.reserve(2 * file.pending.size());
  }
  file.pending.push_back(request);
  return new_handle(request);
}

// The first half does all the work, as the standard allows.
template <class Work>
void begin_split(MPI_File handle, Work work) {
  File& file = files.get(handle);
  if (file.split) throw Error(MPI_ERR_IO, "the file's last split collective call has not ended");
  file.split = work();
}

void end_split(MPI_File handle, MPI_Status* status) {
  const std::optional<MPI_Status> result = std::exchange(files.get(handle).split, std::nullopt);
  if (!result) throw Error(MPI_ERR_IO, "no split collective call has begun on the file");
  copy_status(status, *result);
}

}  // namespace
}  // namespace tidelock::mpi::file

namespace tidelock::api {

using namespace mpi;
using namespace mpi::file;  // NOLINT(google-build-using-namespace)

// NOLINTBEGIN(bugprone-macro-parentheses)
#define TIDELOCK_OPERANDS(Buffer) Buffer buf, MPI_Count count, MPI_Datatype type

// The forms with a status and with a request.
#define TIDELOCK_FORMS(verb, how, Buffer, direction, way, place, ...)                       \
  void File_##verb##how(MPI_File fh, __VA_ARGS__ __VA_OPT__(, ) TIDELOCK_OPERANDS(Buffer),  \
                        MPI_Status* status) {                                               \
    copy_status(status, way(fh, place, {direction, buf, count, type}));                     \
  }                                                                                         \
  void File_i##verb##how(MPI_File fh, __VA_ARGS__ __VA_OPT__(, ) TIDELOCK_OPERANDS(Buffer), \
                         MPI_Request* request) {                                            \
    *request = start_##way(fh, place, {direction, buf, count, type});                       \
  }

#define TIDELOCK_SPLIT(name, Buffer, work, ...)                                          \
  void name##_begin(MPI_File fh, __VA_ARGS__ __VA_OPT__(, ) TIDELOCK_OPERANDS(Buffer)) { \
    begin_split(fh, [&] { return work; });                                               \
  }                                                                                      \
  void name##_end(MPI_File fh, Buffer, MPI_Status* status) { end_split(fh, status); }

#define TIDELOCK_TRANSFERS(verb, Buffer, direction)                                         \
  TIDELOCK_FORMS(verb, , Buffer, direction, alone, own_pointer)                             \
  TIDELOCK_FORMS(verb, _at, Buffer, direction, alone, at(offset), MPI_Offset offset)        \
  TIDELOCK_FORMS(verb, _shared, Buffer, direction, alone, shared_pointer)                   \
  TIDELOCK_FORMS(verb, _all, Buffer, direction, jointly, own_pointer)                       \
  TIDELOCK_FORMS(verb, _at_all, Buffer, direction, jointly, at(offset), MPI_Offset offset)  \
  void File_##verb##_ordered(MPI_File fh, TIDELOCK_OPERANDS(Buffer), MPI_Status* status) {  \
    copy_status(status, in_order(fh, {direction, buf, count, type}));                       \
  }                                                                                         \
  TIDELOCK_SPLIT(File_##verb##_all, Buffer,                                                 \
                 jointly(fh, own_pointer, {direction, buf, count, type}))                   \
  TIDELOCK_SPLIT(File_##verb##_at_all, Buffer,                                              \
                 jointly(fh, at(offset), {direction, buf, count, type}), MPI_Offset offset) \
  TIDELOCK_SPLIT(File_##verb##_ordered, Buffer, in_order(fh, {direction, buf, count, type}))
// NOLINTEND(bugprone-macro-parentheses)

TIDELOCK_TRANSFERS(read, void*, Direction::kRead)
TIDELOCK_TRANSFERS(write, const void*, Direction::kWrite)

}  // namespace tidelock::api
