// A series that has been forgotten cannot be used again, since a slow member may still be in it.
// So the first member names a new one for each call, and the name goes down a tree.
#include "mpi/creation/subgroup.hpp"

#include <boost/container_hash/hash.hpp>

#include "mpi/creation/creation.hpp"
#include "mpi/creation/meeting.hpp"
#include "mpi/message/letter.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/word.hpp"

namespace tidelock::mpi {
namespace {

constexpr int kFanOut = 8;
constexpr std::uint64_t kOwnSeries = std::uint64_t{1}
                                     << 63;  // apart from those that everyone joins

std::uint64_t share_new_series(const Comm& parent, const Group& members,
                               std::initializer_list<std::uint64_t> names) {
  const std::uint64_t name = *names.begin();
  const int me = members.my_rank();
  std::uint64_t series = fresh_contexts(1) | kOwnSeries;
  if (me > 0) {
    message::Route from =
        message::collective_from(parent, members.job_rank((me - 1) / kFanOut), name);
    from.envelope.channel = Channel::kLeaders;
    const auto letter = message::Letter<message::Receive>::post(from, {0});
    attend(*letter, members, names);
    if (const Error* error = letter->error()) {
      // Everybody hears of a revocation. After a failure no call of this group can succeed again.
      if (!port::revoked(parent.context)) stay_away(name, *error);
      throw Error(*error);
    }
    series = letter->words[0];
  }
  for (int child = me * kFanOut + 1; child <= (me + 1) * kFanOut && child < members.size();
       ++child) {
    message::Route to = message::collective_to(parent, members.job_rank(child), name);
    to.envelope.channel = Channel::kLeaders;
    message::Letter<message::Send>::post(to, {series});
  }
  return series;
}

}  // namespace

std::uint64_t name_of(const Group& members, const std::string& tag) {
  std::size_t name = boost::hash_value(members.members());
  boost::hash_combine(name, tag);
  return name;
}

Ballot confer(Comm& parent, const GroupPtr& members, Ballot ballot,
              std::initializer_list<std::uint64_t> names) {
  message::begin_call();
  const std::uint64_t series = share_new_series(parent, *members, names);
  Agreement agreement;
  agreement.start(parent, series, members, std::move(ballot));
  attend(agreement, *members, names);
  agreement.wait();
  // The next call has the same names, so nobody may stay away from it until all have this result.
  agreements::conclude(parent.context, series);
  return std::move(agreement.decision);
}

ContextId context_for(Comm& parent, const GroupPtr& members,
                      std::initializer_list<std::uint64_t> names) {
  const Ballot decision = confer(parent, members, {}, names);
  if (std::optional<Error> error = absence(decision, *members)) throw Error(*error);
  return decision.context;
}

ContextId context_for(Comm& parent, const GroupPtr& members, const std::string& tag) {
  return context_for(parent, members, {message::mixed(parent.context + name_of(*members, tag))});
}

}  // namespace tidelock::mpi
