// Routes each section of a datagram to its part, and sends what the parts have to say.
#include "protocol/cluster/gossip.hpp"

#include <algorithm>

namespace tidelock::protocol::cluster {
namespace {

// The first news leaves at once. What follows closely waits for the tick, and leaves in batches.
constexpr int kFlushesPerTick = 3;
constexpr int kBatchesAtOnce = 4;
constexpr int kAmendmentsAtOnce = 16;
// A machine that wakes may find many past views waiting. After this many in a tick it leaves its
// next ballot to the next, and after far more it passes none on.
constexpr int kMostMissedViews = 16;

}  // namespace

Gossip::Gossip(Directory& directory, MachineId self, Owner owner, Time now)
    : directory_(directory),
      self_(self),
      owner_(std::move(owner)),
      detector_(directory.machines(), self, now,
                std::max(directory.start().expel_after, timing::kPairBound)),
      overlay_(directory.start().machines.size(), self, detector_, now),
      stalls_(directory, self, detector_),
      views_(directory.start().machines.size(), self),
      roster_(directory, self, detector_, stalls_, views_, owner_.machine_changed),
      news_(directory.machines()),
      random_(self + 1) {}

void Gossip::receive(MachineId from, const Datagram& datagram, Time now) {
  if (is_parted(roster_.state(from))) return receive_from_parted(from, datagram, now);
  if (datagram.parting) receive_parting(*datagram.parting, now);
  if (datagram.cut_off) roster_.note_cut_off_elsewhere(datagram.cut_off->machines, now);
  if (datagram.heartbeat && roster_.has_resigned())
    send(from, {.cut_off = CutOff{roster_.cut_off()}});
  if (datagram.hail) {
    datagram.hail->is_answer ? overlay_.hail_answered(from) : send(from, {.hail = Hail{true}});
  }
  if (datagram.news) receive_news(from, *datagram.news, now);
  if (datagram.heartbeat) receive_heartbeat(from, *datagram.heartbeat, now);
  if (datagram.stakes) roster_.note_stakes(from, *datagram.stakes, now);
  if (datagram.round) receive_round(from, *datagram.round);
  if (datagram.view) receive_view(*datagram.view, now);
  if (datagram.ballot) {
    learn_crashes(datagram.ballot->crashed, datagram.ballot->view, now);
    if (!is_expelled() && views_.receive(*datagram.ballot, roster_.suspects(now), now)) {
      follow_views(now);
    }
  }
}

void Gossip::receive_bundle(MachineId from, const std::vector<Bytes>& parts, Time now) {
  for (const Bytes part : parts) {
    const std::optional<Datagram> datagram = decode(part, directory_);
    if (!datagram || !datagram->view || is_parted(roster_.state(from))) return;
    receive_view(*datagram->view, now, Age::kOld);
  }
}

View Gossip::view() const {
  return {views_.view(), ~views_.members(), roster_.crashed(), views_.amendments(),
          views_.changes()};
}

void Gossip::receive_view(const View& view, Time now, Age age) {
  learn_crashes(view.crashed, view.number, now);
  // It cannot pass on a view that may remove machines which it does not know.
  const bool follows_gap = view.amendments > amendments() + (view.changes.empty() ? 0 : 1);
  if (follows_gap && view.removed[self_]) follow_own_removal();
  const bool has_voted = views_.ballot() && views_.ballot()->accepting;
  if (is_expelled() || !views_.receive(view)) return;
  missed_views_ += has_voted ? 0 : 1;
  follow_views(now, age);
}

void Gossip::send_views_after(std::uint32_t known, MachineId to) {
  auto next = std::ranges::upper_bound(amendments_, known, {}, &Amendment::view);
  if (amendments_.end() - next > kAmendmentsAtOnce)
    return send_bundles(next - amendments_.begin(), to);
  for (int sent = 0; next != amendments_.end(); ++next) {
    if (sent++ == kAmendmentsAtOnce) return;
    transmit(to, next->payload);
    if (next->view == views_.view()) return;
  }
  send(to, {.view = view()});
}

// A busy ensemble decides views faster than single datagrams, which overtake each other, could
// bring them to a machine that has been away.
void Gossip::send_bundles(std::size_t next, MachineId to) {
  for (int sent = 0; sent < kBatchesAtOnce && next < amendments_.size(); ++sent) {
    std::vector<std::byte> bundle;
    while (next < amendments_.size() && add_to_bundle(bundle, amendments_[next].payload)) ++next;
    transmit(to, bundle);
  }
}

void Gossip::receive_from_parted(MachineId from, const Datagram& datagram, Time now) {
  const MachineState state = roster_.state(from);
  // To one that is cut off, transmit() makes this a parting.
  if (datagram.heartbeat || (datagram.parting && is_final(state))) send(from, {.view = view()});
  if (state == MachineState::kExpelled) return;
  // A closing connection can overtake a crashed machine's last datagrams. Its news still counts,
  // but not its votes and views (see Views::is_quorum), except to make this machine stop.
  if (datagram.news && is_final(state)) receive_news(from, *datagram.news, now);
  if (datagram.view && datagram.view->removed[self_]) follow_own_removal();
}

// Those that it names will never return, so a majority need not wait out --expel-after.
void Gossip::receive_parting(const Parting& parting, Time now) {
  roster_.note_forsaken_by(parting.resigned);
  for_each_machine(parting.resigned, [&](MachineId machine) {
    learn({NewsItem::Kind::kResigned, machine}, now);
  });
}

void Gossip::receive_heartbeat(MachineId from, const Heartbeat& heartbeat, Time now) {
  const Time clock_before = detector_.shared_clock(now);
  detector_.receive(from, heartbeat, now);
  follow_rest(from, heartbeat);
  // An overloaded machine may run for too short a time to wait for any heartbeat's turn.
  const bool has_slept = detector_.shared_clock(now) - clock_before > timing::kLinkLimit;
  if (has_slept || (detector_.silent()[from] && now >= next_quick_reply_)) {
    next_quick_reply_ = now + timing::kProbeEvery;
    send_heartbeat({from, true}, now);
  }
  if (heartbeat.wants_reply) overlay_.owe_reply(from);
  if (!detector_.link_works(from, now) && !detector_.is_any_path_full()) return;
  if (heartbeat.view < views_.view()) send_views_after(heartbeat.view, from);
  news_.compare(from, heartbeat);
  retirement_.shared_news = news_.sent_to(from);
  send_news(from);
}

void Gossip::receive_news(MachineId from, const NewsBatch& batch, Time now) {
  news_.note_received(from, batch);
  for (const NewsItem& item : batch.items) {
    item.kind == NewsItem::Kind::kCrashed ? learn_crash(item.subject, batch.placed_in, now)
                                          : learn(item, now);
  }
}

void Gossip::receive_failures(const NewsBatch& batch, Time now) {
  for (const NewsItem& item : batch.items) {
    if (item.kind == NewsItem::Kind::kRankFailed) learn(item, now);
  }
}

void Gossip::learn(const NewsItem& item, Time now) {
  if (is_expelled() || is_obsolete(item) || !news_.add(item)) return;
  if (item.kind == NewsItem::Kind::kCrashed) {
    // If the others believe that this machine has crashed, it is as good as expelled.
    roster_.make_final(item.subject,
                       item.subject == self_ ? MachineState::kExpelled : MachineState::kCrashed);
    overlay_.relink(roster_.final());
  } else if (item.kind == NewsItem::Kind::kResigned) {
    roster_.note_resigned(item.subject);
  } else if (item.kind == NewsItem::Kind::kStall || item.kind == NewsItem::Kind::kCleared) {
    stalls_.apply(item, now);
    roster_.review(now);
  } else if (health::Account::takes(item)) {
    if (health_.apply(item)) owner_.health_changed(item.subject);
    forget_news();
  } else if (item.kind == NewsItem::Kind::kCheckpoints) {
    has_checkpoints_ = true;
  } else if (item.kind == NewsItem::Kind::kEstablished) {
    established_ = {item.subject + 1, item.version};
    forget_news();
    owner_.heard(item);
  } else {
    if (item.kind == NewsItem::Kind::kEvicted && item.detail < directory_.machines() &&
        !roster_.final()[item.detail])
      roster_.note_eviction(directory_.machine_of(item.subject), now);
    owner_.heard(item);
  }
}

void Gossip::announce_stakes(const Stakes& stakes, const Stakes& own, Time now) {
  roster_.note_stakes(self_, own, now);
  if (!stakes.any() || !roster_.has_majority()) return;
  for (const MachineId to : roster_.judges(now)) {
    if (to != self_) send(to, {.stakes = stakes});
  }
}

void Gossip::note_fence(MachineId machine, std::uint32_t view) {
  if (view > views_.view()) fences_[machine] = std::max(fences_[machine], view);
}

void Gossip::crash_confirmed(MachineId machine, Time now) {
  const auto fence = fences_.find(machine);
  learn_crash(machine, fence == fences_.end() ? 0 : fence->second, now);
}

// The survivors of crashes need no majority, so a view that only the dead knew would be lost. That
// must not happen to a placement under which writes were saved. So a crash passes for silence until
// this machine has the placements that the dead one acted on, or that the teller knew of.
void Gossip::learn_crash(MachineId machine, std::uint32_t from_view, Time now) {
  if (from_view <= views_.view() || machine == self_)
    return learn({NewsItem::Kind::kCrashed, machine}, now);
  std::uint32_t& earliest = early_crashes_.try_emplace(machine, from_view).first->second;
  earliest = std::min(earliest, from_view);
}

// The last survivor has nobody to get those views from, and nobody to mislead.
void Gossip::review_early_crashes(Time now) {
  if (early_crashes_.empty() || is_expelled()) return;
  MachineSet awaited(roster_.final().size());
  for (const auto& [machine, from_view] : early_crashes_) {
    if (machine < awaited.size()) awaited[machine] = !roster_.final()[machine];
  }
  if (awaited.none() || !(awaited | roster_.final()).set(self_).all()) return;
  // One of two has voted for whatever the other decided, and will decide the same.
  if (views_.members().count() > 2 || !views_.electorate()[self_]) owner_.views_lost();
  learn_crashes(awaited, 0, now);
}

void Gossip::learn_crashes(const MachineSet& crashed, std::uint32_t from_view, Time now) {
  for_each_machine(crashed - roster_.crashed(),
                   [&](MachineId machine) { learn_crash(machine, from_view, now); });
}

// Votes merge as heartbeats carry them. That is too slow for ranks that wait for a world.
void Gossip::spread_vote() {
  const ViewProposal& ballot = *views_.ballot();
  flood({.ballot = ballot});
  const MachineId proposer = Views::proposer(ballot);
  const bool frees_slots = !ballot.changes.ends.empty() && ballot.changes.ends[0].attempt;
  const bool is_awaited = !ballot.changes.starts.empty() || !ballot.changes.placements.empty() ||
                          !ballot.changes.seats.empty();
  if ((is_awaited || frees_slots) && proposer != self_ &&
      std::ranges::count(overlay_.links(), proposer) == 0) {
    send(proposer, {.ballot = ballot});
  }
}

void Gossip::follow_views(Time now, Age age) {
  if (views_.view() == followed_view_) return spread_vote();
  followed_view_ = views_.view();
  if (!views_.changes().placements.empty()) placed_in_ = followed_view_;
  std::erase_if(fences_, [this](const auto& each) { return each.second <= followed_view_; });
  for (const auto& [machine, from_view] : std::exchange(early_crashes_, {}))
    learn_crash(machine, from_view, now);
  const View entered = view();
  // On the old links, which may lead to the machines that it removes.
  if (age == Age::kFresh && missed_views_ <= 3 * kMostMissedViews) flood({.view = entered});
  follow_machine_changes(entered.changes, now);
  follow_removals(now);
  if (!is_expelled()) record(entered, now);
}

void Gossip::follow_removals(Time now) {
  if (!views_.members()[self_]) return follow_own_removal();
  for_each_machine(~(views_.members() | roster_.final()), [&](MachineId machine) {
    roster_.make_final(machine, directory_.has_retired(machine) ? MachineState::kRetired
                                                                : MachineState::kExpelled);
  });
  review(now);
}

// One that has wished to retire has nothing to lose, and may have missed the view that let it.
void Gossip::follow_own_removal() {
  roster_.make_final(self_,
                     retirement_.was_wished ? MachineState::kRetired : MachineState::kExpelled);
}

void Gossip::record(const View& entered, Time now) {
  wishes().retirements.clear();
  wishes().seats.clear();
  retirement_.was_wished = false;
  if (!entered.changes.empty()) {
    ++amendments_made_;
    const auto machines = static_cast<std::uint32_t>(entered.crashed.size());
    keep({entered.number, machines, encode({.view = entered})});
  }
  if (!entered.changes.ends.empty()) ends_wished_at_ = now;
  owner_.entered(entered.changes);
  forget_failures(entered.changes.ends);
}

void Gossip::keep(Amendment amendment) {
  amendment.payload.shrink_to_fit();
  owner_.amended(amendment.payload, amendment.machines);
  amendments_.push_back(std::move(amendment));
}

void Gossip::review(Time now) {
  overlay_.relink(roster_.final());
  roster_.review(now);
}

void Gossip::watch(Time now) {
  flushes_ = missed_views_ = 0;
  if (detector_.tick(now)) overlay_.relink(roster_.final());
  roster_.review(now);
  // Its side may yet regain a majority, which must then expel it.
  if (roster_.has_resigned()) learn({NewsItem::Kind::kResigned, self_}, now);
}

void Gossip::tick(Time now) {
  review_early_crashes(now);
  watch(now);
  propose(now);
  if (!is_expelled()) take_turn(now);
}

void Gossip::wish_end(const WorldEnd& end, Time now) {
  if (wishes().ends.empty()) ends_wished_at_ = now;
  wishes().ends.push_back(end);
}

// Every machine comes to wish for a world's end, so that is left to the lowest at first.
void Gossip::propose(Time now) {
  wish_for_seats(now);
  if (missed_views_ > kMostMissedViews) return;
  const bool is_calm = !views_.ballot() && roster_.live() == views_.members() &&
                       stalls_.involved(roster_.final(), now).none() && roster_.resigned().none();
  if ((is_calm && wishes().empty()) || roster_.has_resigned() || is_expelled()) return;
  Views::Opinion opinion = roster_.opinion(are_all_lists_heard(now), now);
  opinion.wants_view = wishes().are_urgent() ||
                       (!wishes().ends.empty() && now - ends_wished_at_ >= opinion.deference);
  if (views_.tick(opinion, now)) follow_views(now);
}

void Gossip::round_trip_completed(MachineId machine, Time now) {
  if (detector_.heard_directly(machine, now)) review(now);
}

void Gossip::stream_recovered(MachineId machine, Time now) {
  if (const auto item = stalls_.recovered(machine)) learn(*item, now);
}

void Gossip::stream_stalled(MachineId machine, Time since, Time now) {
  if (const auto item = stalls_.stalled(machine, since, now)) learn(*item, now);
}

std::vector<MachineId> Gossip::witnesses() const {
  if (stalls_.clearances(roster_.final()).empty()) return {};
  std::vector<MachineId> found = overlay_.links();
  std::erase_if(found, [&](MachineId each) { return roster_.state(each) != MachineState::kLive; });
  return found;
}

// A machine that keeps being stopped gets its links stuck, however well it does between two stops.
void Gossip::trial_passed(std::uint64_t trials, Time now) {
  if (roster_.has_just_been_stopped(now)) return;
  for (const NewsItem& item : stalls_.clearances(roster_.final(), trials)) learn(item, now);
}

void Gossip::take_turn(Time now) {
  const std::optional<Overlay::Contact> contact = overlay_.next_turn(now);
  if (!contact) return;
  send_heartbeat(*contact, now);
  for (const MachineId stranger : overlay_.sweep(now)) send(stranger, {.hail = Hail{}});
}

void Gossip::send_heartbeat(const Overlay::Contact& turn, Time now) {
  Datagram datagram{.heartbeat = Heartbeat{.wants_reply = turn.wants_reply, .view = followed_view_},
                    .ballot = views_.ballot(),
                    .progress = owner_.progress};
  detector_.describe(*datagram.heartbeat, turn.to, now);
  news_.describe(*datagram.heartbeat, turn.to);
  datagram.heartbeat->lists_rested = own_lists_rested_;
  if (own_fellows_ != Fellows{}) datagram.heartbeat->fellows = own_fellows_;
  if (datagram.ballot && !datagram.ballot->changes.empty()) {  // they may fill a packet
    send(turn.to, {.ballot = std::exchange(datagram.ballot, std::nullopt)});
  }
  std::vector<std::byte> payload = encode(datagram);
  if (payload.size() > kLargestPayload && datagram.ballot) {
    random_() % 2 == 0 ? datagram.ballot.reset() : datagram.progress.reset();
    payload = encode(datagram);
  }
  if (payload.size() > kLargestPayload && datagram.progress && datagram.progress->outlived) {
    send(turn.to, {.progress = std::exchange(datagram.progress, std::nullopt)});
    payload = encode(datagram);
  }
  send_news_ahead_of(datagram, turn.to);
  transmit(turn.to, payload);
  spread_round(turn.to);
}

void Gossip::transmit(MachineId to, Bytes payload) {
  if (!roster_.cut_off()[to]) return owner_.send(to, payload);
  owner_.send(to, encode({.parting = Parting{roster_.resigned()}}));
}

NewsBatch Gossip::next_news(MachineId to) {
  NewsBatch batch = news_.next_batch(to);
  batch.machines = static_cast<std::uint32_t>(directory_.machines());
  batch.placed_in = placed_in_;
  return batch;
}

void Gossip::send_news(MachineId to) {
  for (int batch = 0; batch < kBatchesAtOnce && news_.has_unsent(to); ++batch) {
    send(to, {.news = next_news(to)});
  }
}

// A machine that hears of the job's end stops listening, and lists the losses that it knows of.
void Gossip::send_news_ahead_of(const Datagram& datagram, MachineId to) {
  const bool may_end_job = datagram.notice || (datagram.progress && datagram.progress->ended.any());
  while (may_end_job && news_.has_unsent(to)) send_news(to);
}

void Gossip::flush_news() {
  const std::vector<MachineId>& links = overlay_.links();
  const auto has_unsent = [&](MachineId to) { return news_.has_unsent(to); };
  if (flushes_ == kFlushesPerTick || std::none_of(links.begin(), links.end(), has_unsent)) return;
  ++flushes_;
  for (const MachineId to : links) send_news(to);
}

void Gossip::send_all_news() {
  for (const MachineId to : overlay_.links()) {
    while (news_.has_unsent(to)) send_news(to);
  }
}

void Gossip::send(MachineId to, const Datagram& datagram) {
  send_news_ahead_of(datagram, to);
  transmit(to, encode(datagram));
}

void Gossip::flood(const Datagram& datagram) {
  for (const MachineId to : overlay_.links()) send(to, datagram);
}

}  // namespace tidelock::protocol::cluster
