#include "mpi/message/connections.hpp"

#include <algorithm>

#include "mpi/message/agreement.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/revocation.hpp"

namespace tidelock::mpi {
namespace {

// Two rounds. The first shows that every member has finished, and the second that each knows so.
class Parting {
 public:
  explicit Parting(const Comm& comm) : members_(comm.context + 1, comm.everyone) {}

  void begin() {
    if (std::exchange(has_begun_, true)) return;
    all_finished_.start(members_, kCreationSeries, members_.everyone, {});
    agreements::close(members_.context, kCreationSeries, all_know_);
  }

  bool has_begun() const { return has_begun_; }
  bool is_over() const { return all_know_.done(); }

  // After a death in the second round, this rank might turn to a member that has already ended.
  void wait() {
    const auto is_in_doubt = [this] {
      return all_finished_.done() &&
             members_.failed().size() > all_finished_.decision.failed.size();
    };
    port::wait_until([&] { return is_over() || is_in_doubt(); },
                     [this] { return all_know_.awaited(); });
    if (!is_over()) revoke_among(*members_.everyone, members_.context);
  }

 private:
  Comm members_;
  bool has_begun_ = false;
  Agreement all_finished_;
  Agreement all_know_;
};

// Never destroyed: programs call MPI_Finalize from exit handlers.
auto& partings = *new std::vector<std::shared_ptr<Parting>>;

bool spans_worlds(const Group& group) {
  const GroupPtr world = Group::world();
  for (int member = 0; member < group.size(); ++member) {
    if (!world->contains(group.job_rank(member))) return true;
  }
  return false;
}

}  // namespace

struct Connection {
  explicit Connection(const Comm& comm) : parting(std::make_shared<Parting>(comm)) {
    std::erase_if(partings, [](const auto& each) { return each->is_over(); });
    partings.push_back(parting);
  }
  ~Connection() { parting->begin(); }
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;

  const std::shared_ptr<Parting> parting;
};

namespace message::connections {

void connect(Comm& comm) {
  comm.connection = spans_worlds(*comm.everyone) ? std::make_shared<Connection>(comm) : nullptr;
}

void inherit(const Comm& parent, Comm& child) {
  if (parent.connection && spans_worlds(*child.everyone)) child.connection = parent.connection;
}

void disconnect(Comm& comm) {
  if (!comm.connection) return;
  begin_call();
  Agreement is_last;
  is_last.start(comm, kCreationSeries, comm.everyone,
                {.flags = comm.connection.use_count() == 1 ? 1U : 0U});
  is_last.wait_until_done();
  const std::shared_ptr<Parting> parting = std::exchange(comm.connection, nullptr)->parting;
  if (is_last.error() == nullptr && is_last.decision.flags != 0) parting->wait();
}

bool begin_partings() {
  const bool all_had_begun = std::ranges::all_of(partings, &Parting::has_begun);
  for (const auto& parting : partings) parting->begin();
  return !all_had_begun;
}

void await_partings() {
  for (const auto& parting : partings) parting->wait();
}

}  // namespace message::connections
}  // namespace tidelock::mpi
