#include "mpi/message/hidden_comms.hpp"

#include <map>

#include "base/clock.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/python.hpp"

namespace tidelock::mpi::message::hidden_comms {
namespace {

Word somebody_left(ContextId context) { return {~context, 1}; }

struct Hidden final : Task {
  // Returns whether it is broken.
  bool look() {
    const CommPtr comm = served.lock();
    if (!error && comm) error = reason_in(*comm);
    if (error || !comm) unschedule();
    any_broken |= error.has_value();
    return error.has_value();
  }

  std::optional<Error> reason_in(const Comm& comm) {
    const Rank cut_off = first_cut_off(*comm.everyone).value_or(kAnyPeer);
    if (auto reason = message::obstacle(comm.context, cut_off)) return reason;
    if (somebody_left(context).heard()) {
      return Error(MPI_ERR_OTHER, "another rank left a reduction with an error of its own");
    }
    if (comm.failed().empty()) return std::nullopt;
    if (!is_linked()) due = read_clock() + kPatienceAfterFailure;
    schedule_with_callouts();
    return read_clock() < due ? std::nullopt
                              : message::obstacle(comm.context, comm.failed().front());
  }

  void advance() override {
    if (look()) port::spread_own_news();
  }

  ContextId context = kNoContext;
  const MPI_Comm* place = nullptr;
  std::weak_ptr<Comm> served;
  std::optional<Error> error;
  Time due{};
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
auto& all = *new std::map<ContextId, Hidden>;

}  // namespace

// The attribute points to two handles: a duplicate, and then an intercommunicator's local group.
CommPtr served_from(Comm& parent, const MPI_Comm* place) {
  if (!port::python::is_running()) return nullptr;
  if (parent.attributes.has_value(place)) return parent.shared_from_this();
  for (const auto& [context, hidden] : all) {
    CommPtr served = hidden.served.lock();
    if (hidden.place + 1 == place && served && served->inter()) return served;
  }
  return nullptr;
}

void add(const CommPtr& served, const MPI_Comm* place, std::optional<Error> error) {
  const ContextId context = comm_of(*place).context;
  Hidden& hidden = all[context];
  hidden.context = context;
  hidden.place = place;
  hidden.served = served;
  hidden.error = std::move(error);
  hidden.look();
}

void remove(ContextId context) { all.erase(context); }

std::optional<Error> obstacle(ContextId context) {
  const auto found = all.find(context);
  return found == all.end() ? std::nullopt : found->second.error;
}

// The others hear of every other cause by themselves.
void on_error(MPI_Comm handle, const Error& error) {
  const Comm* comm = mpi::detail::comms.find(handle);
  if (comm != nullptr && all.contains(comm->context) && error.error_class() == MPI_ERR_OTHER) {
    somebody_left(comm->context).say_within(*comm);
  }
}

void on_news() {
  for (auto& [context, hidden] : all) hidden.look();
}

}  // namespace tidelock::mpi::message::hidden_comms
