// Runs the spares' protocol over the port, for MPIX_Comm_spare and MPIX_Comm_replace.
#include "protocol/spares/spares.hpp"

#include <mpi-ext.h>

#include <map>

#include "mpi/binding/api.hpp"
#include "mpi/creation/creation.hpp"
#include "mpi/message/ballot_frames.hpp"
#include "mpi/message/finalize_probe.hpp"
#include "mpi/message/freed_receives.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/message/word.hpp"
#include "mpi/port/account.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/kept_results.hpp"
#include "mpi/port/news.hpp"
#include "mpi/port/waiting.hpp"

namespace tidelock::mpi {
namespace {

using namespace protocol::spares;  // NOLINT(google-build-using-namespace)

struct SparesFrame {
  message::FrameKind kind = message::FrameKind::kSpares;
  Letter letter;
};

GroupPtr members_of(const Plan& plan) {
  std::vector<Rank> members;
  for (const Ballot::Entry& entry : plan.entries) members.push_back(entry.first);
  return Group::of(std::move(members));
}

// While one lasts, this rank hears which ranks have finalized.
struct FollowFinalized {
  FollowFinalized() { port::follow(wire::RankNews::kFinalized); }
  ~FollowFinalized() { port::stop_following(wire::RankNews::kFinalized); }
  FollowFinalized(const FollowFinalized&) = delete;
  FollowFinalized& operator=(const FollowFinalized&) = delete;
};

class Runner final : public Host, message::Task {
 public:
  Runner() { schedule(); }

  // Its first agreement, which nobody waits for, shows that all its survivors have joined.
  void await_joining(Comm& made) {
    joinings_[made.context].start(made, kRecoverySeries, made.everyone, {});
  }

  Spares spares{*this};

 private:
  Rank self() const override { return port::my_rank(); }
  Presence presence(Rank rank) const override {
    if (port::failed(rank)) return Presence::kFailed;
    if (port::has_finalized(rank)) return Presence::kFinalized;
    return port::paused(rank) || port::silent(rank) ? Presence::kAway : Presence::kLive;
  }
  void send(Rank to, const Letter& letter, const Ballot& ballot) override {
    if (!port::failed(to)) message::send_ballot(to, SparesFrame{.letter = letter}, ballot);
  }
  void note_series(wire::SeriesName series, bool is_open) override {
    port::note_series(series, is_open);
  }
  void leave_with_keeper(wire::SeriesName series, const Letter& letter,
                         const Ballot& ballot) override {
    port::leave_result(series, letter.attempt.round,
                       message::framed(SparesFrame{.letter = letter}, ballot));
  }
  void ask_keeper(Rank of, wire::SeriesName series, std::uint64_t round) override {
    port::ask_for_result(of, series, round);
  }
  void follow(ContextId pool) override { port::follow(pool); }
  void stop_following(ContextId pool) override { port::stop_following(pool); }
  const std::map<Rank, std::uint32_t>* versions(ContextId pool) const override {
    return port::versions_on(pool);
  }
  void announce_version(ContextId pool, std::uint32_t version) override {
    port::announce_version(pool, version);
  }
  ContextId fresh_context() override { return fresh_contexts(1); }
  bool revoked(ContextId context) const override { return port::revoked(context); }
  void revoke(const Plan& plan) override { revoke_among(*members_of(plan), plan.context); }

  void advance() override {
    const auto news = [] { return message::news_count + port::versions_noted(); };
    while (std::exchange(news_seen_, news()) != news()) spares.on_news();
    std::erase_if(joinings_, [this](const auto& each) {
      const auto& [made, agreement] = each;
      if (agreement.done() && agreement.error() == nullptr) spares.note_all_joined(made);
      return agreement.done();
    });
  }

  std::map<ContextId, Agreement> joinings_;
  std::uint64_t news_seen_ = 0;
};

// Never destroyed, because others may ask until this rank ends.
Runner& runner() {
  static Runner& only = *new Runner;
  message::on_context_end = [](ContextId context) { only.spares.note_freed(context); };
  return only;
}

Spares& spares() { return runner().spares; }

Pool& pool_of(const Comm& comm) {
  Pool& pool = spares().pool(comm.context);
  const GroupPtr group = comm.group;
  pool.set_members({static_cast<Member>(group->size()),
                    [group](Member member) { return group->job_rank(static_cast<int>(member)); },
                    [group](Rank rank) { return static_cast<Member>(group->rank_of(rank)); }});
  return pool;
}

// A letter may come before this rank's first call.
[[maybe_unused]] const auto listener = message::on_spares_frame = [](Rank source, Bytes frame) {
  const auto head = message::take_frame<SparesFrame>(frame);
  spares().receive(source, head.letter, Ballot::parse(frame));
};

std::optional<Error> lost_majority(const Group& group) {
  return message::obstacle(kNoContext, message::first_cut_off(group).value_or(message::kAnyPeer));
}

MPI_Comm join(const Comm& pool, const Plan& plan) {
  const CommPtr comm = child_of(pool, plan.context, members_of(plan));
  runner().await_joining(*comm);
  comm->name = plan.name;
  return new_handle(comm);
}

}  // namespace
}  // namespace tidelock::mpi

namespace tidelock::api {

using namespace mpi;

void Comm_spare(MPI_Comm pool, MPI_Comm* newcomm) {
  const port::Spending spending(port::Use::kSpare);
  const CommPtr all = intracomm_of(pool).shared_from_this();
  *newcomm = MPI_COMM_NULL;
  message::begin_call();
  port::poll();
  if (auto error = message::obstacle(all->context, message::kAnyPeer)) throw *std::move(error);
  const FollowFinalized following;
  Pool& waits = pool_of(*all);
  waits.wait();
  const message::EndOfSends end_of_sends;
  const auto is_over = [&] { return waits.state() != Pool::State::kWaiting; };
  port::wait_until([&] { return is_over() || lost_majority(*all->group); },
                   [] { return port::Awaited{port::Activity::kSpare}; });
  if (!is_over()) {
    waits.give_up();
    throw lost_majority(*all->group).value();
  }
  if (waits.state() == Pool::State::kRevoked) throw Error(MPIX_ERR_REVOKED, "the pool was revoked");
  if (waits.state() != Pool::State::kTaken) return;
  port::note_failure_noticed();
  *newcomm = join(*all, waits.plan());
}

void Comm_replace(MPI_Comm comm, MPI_Comm pool, MPI_Comm* newcomm) {
  const port::Spending spending(port::Use::kRecovering);
  const CommPtr old = intracomm_of(comm).shared_from_this();
  const CommPtr all = intracomm_of(pool).shared_from_this();
  *newcomm = MPI_COMM_NULL;
  const std::vector<Rank> members = old->group->members();
  for (const Rank rank : members) {
    if (!all->group->contains(rank))
      throw Error(MPI_ERR_COMM, "the pool lacks world rank {}", rank);
  }
  message::begin_call();
  port::poll();
  if (auto error = lost_majority(*old->group)) throw *std::move(error);
  const FollowFinalized following;
  Replacement& replacement = spares().replacement(old->context);
  replacement.start(pool_of(*all), members, old->name);

  // The program must find every rank that was replaced in its own list of failures.
  const auto is_over = [&] {
    const std::optional<Plan>& plan = replacement.plan();
    return !replacement.running() &&
           (!plan || std::ranges::all_of(plan->entries, [&](const Ballot::Entry& entry) {
             return entry.second == 0 || port::failed(members[entry.member]);
           }));
  };
  // A member in MPI_Finalize never votes, so nobody can have succeeded.
  const message::Word finalized(~old->context, 0);
  message::FinalizeProbe finalize_probe;
  const auto has_lost_voter = [&] {
    if (finalize_probe.is_due()) {
      port::Awaited voters;
      for (const Member member : replacement.awaited()) voters.ranks.push_back(members[member]);
      if (finalize_probe.finalized_peer(voters)) finalized.say_within(*old);
    }
    return replacement.running() && finalized.heard();
  };
  port::wait_until([&] { return is_over() || lost_majority(*all->group) || has_lost_voter(); },
                   [] { return port::Awaited{port::Activity::kCollective}; });
  if (replacement.running()) {
    replacement.give_up();
    if (finalized.heard()) throw Error(MPI_ERR_OTHER, "a member has called MPI_Finalize");
    throw lost_majority(*all->group).value();
  }
  if (!replacement.plan()) throw Error(MPIX_ERR_NO_SPARE, "too few spares are waiting in the pool");
  *newcomm = join(*all, *replacement.plan());
}

}  // namespace tidelock::api
