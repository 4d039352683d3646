#include "mpi/state/notices.hpp"

#include "mpi/checkpoint/task_names.hpp"
#include "mpi/message/frames.hpp"
#include "mpi/message/progress.hpp"
#include "mpi/message/transfer.hpp"
#include "mpi/port/channel.hpp"
#include "mpi/port/waiting.hpp"
#include "mpi/state/unsaved.hpp"

namespace tidelock::mpi::state {
namespace {

constexpr std::int64_t kNever = INT64_MAX - 1;
constexpr int kWorkPerWait = 8;  // between summonses that fail

struct Notice {
  enum class Verb : std::uint64_t { kAskCount, kCount, kMeetAt, kEnded };

  message::FrameKind kind = message::FrameKind::kOffers;
  Verb verb{};
  ContextId context = 0;
  std::uint64_t serial = 0;
  std::int64_t count = 0;
  std::int64_t made_at = 0;  // of a summons
  Name name;
};
using Verb = Notice::Verb;

void send(Rank peer, const Notice& notice) {
  if (!port::failed(peer)) message::send_frame(peer, notice);
}

void tell_others(const Group& group, const Notice& notice) {
  for (int i = 1; i < group.size(); ++i) send(group.job_rank(i), notice);
}

Notice about(ContextId context, const Series& series, Verb verb, std::int64_t count) {
  return {.verb = verb,
          .context = context,
          .serial = series.serial,
          .count = count,
          .made_at = series.count,
          .name = series.name};
}

void end_here(Series& series, std::int64_t count) {
  series.ended_at = count;
  note_last_step(series.name, series.step);
  port::tell_engine(checkpoint::for_known_owner(
      {.call = fresh_contexts(1), .task = checkpoint::Task::kEnlist, .name = series.name}));
}

void take_notice(Rank source, Bytes bytes) {
  auto notice = message::take_frame<Notice>(bytes);
  Series* series = find_series(notice.context, notice.name.bytes.data());
  if (series != nullptr && series->serial != notice.serial) series = nullptr;
  if (notice.verb == Verb::kAskCount) {
    notice.verb = Verb::kCount;
    notice.count = series != nullptr ? series->count : kNever;
    if (series != nullptr) series->summons = Series::Summons{};
    return send(source, notice);
  }
  if (series == nullptr) return;
  if (notice.verb == Verb::kMeetAt) {
    series->summoned_to = std::max(series->summoned_to, notice.count);
    series->summons.reset();
  } else if (notice.verb == Verb::kCount && series->summons &&
             series->summons->made_at == notice.made_at) {
    --series->summons->unanswered;
    series->summons->highest = std::max(series->summons->highest, notice.count);
  } else if (notice.verb == Verb::kEnded && notice.count >= series->count) {
    end_here(*series, notice.count);
  }
}

[[maybe_unused]] const auto listener = message::on_offers_frame = take_notice;

// Returns false if some member may never answer. They then meet at once, and find the error.
bool await(const Comm& comm, const std::function<bool()>& is_done) {
  const auto is_broken = [&] {
    return !comm.failed().empty() || message::first_cut_off(*comm.group) ||
           message::obstacle(comm.context, message::kAnyPeer);
  };
  port::wait_until([&] { return is_done() || is_broken(); },
                   [] { return port::Awaited{port::Activity::kCollective}; });
  return is_done();
}

}  // namespace

Time read_coarse_clock() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return std::chrono::seconds(now.tv_sec) + Time(now.tv_nsec);
}

void heed_summons(Comm& comm, Series& series) {
  const std::int64_t next = series.count + 1;
  if (comm.rank() != 0) {
    port::poll();
    if (!await(comm, [&] { return !series.summons; })) series.summoned_to = next;
  } else if (series.summoned_to < next && series.next_meeting > next) {
    Series::Summons& summons =
        series.summons.emplace(Series::Summons{series.count, comm.size() - 1, series.count});
    tell_others(*comm.group, about(comm.context, series, Verb::kAskCount, 0));
    // No step so far has taken longer.
    const Time patience = read_clock() - series.met_at;
    const Time until = read_clock() + patience;
    if (!await(comm, [&] { return summons.unanswered == 0 || read_clock() >= until; })) {
      series.summoned_to = next;
    } else {
      if (summons.unanswered == 0) series.summoned_to = summons.highest + 1;
      tell_others(*comm.group, about(comm.context, series, Verb::kMeetAt, series.summoned_to));
    }
    series.summons.reset();
    series.overdue_at = read_coarse_clock() + kWorkPerWait * patience;
    port::see_messages_off();
  }
}

void end_series(const Name& name, const Group& taker) {
  for_each_series([&](const Offers& offers, Series& series) {
    if (series.name != name) return;
    end_here(series, series.count);
    const std::vector<Rank> members = offers.group->members();
    const auto knows = [&](Rank rank) { return taker.contains(rank); };
    const auto first = std::ranges::find_if(members, knows);
    if (first == members.end() || *first != port::my_rank()) return;
    for (const Rank member : members) {
      if (!knows(member)) send(member, about(offers.context, series, Verb::kEnded, series.count));
    }
  });
}

}  // namespace tidelock::mpi::state
