#include "launch/machine/accountant.hpp"

#include <sys/resource.h>

#include <cmath>

#include "base/affinity.hpp"
#include "base/clock.hpp"
#include "base/format.hpp"
#include "launch/watch/records.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kReadEvery = 1s;
constexpr Time kLately = 10s;
// A record covers this part of the machine's age, so their number grows with its logarithm.
constexpr int kAgePerRecord = 20;
constexpr Time kShortestRecord = 2s;
constexpr Time kShortestInFolder = 20s;  // of an ensemble, where each is synced
constexpr Time kLongestRecord = 300s;
// A machine with more crews lists them only in some of its records.
constexpr std::size_t kCrewsPerRecord = 4;
// Crews that have ended wait for the next record, unless there are so many.
constexpr std::size_t kMostEndedCrews = 16;
constexpr std::size_t kMostCheckpoints = 256;

double seconds_of(const timeval& time) {
  return rounded_seconds(time.tv_sec * 1s + time.tv_usec * 1us);
}

}  // namespace

Json describe_checkpoint(const protocol::CheckpointSnapshot& checkpoint) {
  return {{"name", checkpoint.name},
          {"step", checkpoint.step},
          {"copies", checkpoint.copies},
          {"seconds", to_seconds(checkpoint.age)},
          {"segments", checkpoint.segments},
          {"bytes", checkpoint.bytes},
          {"on_disk", name_of(checkpoint.on_disk)},
          {"disk_step", checkpoint.disk_step},
          {"disk_seconds", to_seconds(checkpoint.disk_age)}};
}

void Accountant::Tally::add(const RankMeter::Span& span) {
  spent.add(span.spent);
  steps += span.steps;
  if (span.awaited < kMostRanks && span.awaited_seconds > 0)
    awaited[span.awaited] += span.awaited_seconds;
}

void Accountant::LinkTally::add(const protocol::LinkLoad& load) {
  ++count;
  log_round_trips += std::log(load.round_trip_us);
  kbit += load.kbit;
}

LinkUse Accountant::LinkTally::mean() const {
  if (count == 0) return {};
  return {std::round(std::exp(log_round_trips / count)) / 1000, std::round(kbit / count) / 1000};
}

Accountant::Accountant(const Plan& plan, MachineId self)
    : plan_(plan),
      self_(self),
      cores_(allowed_processors()),
      began_(read_clock()),
      restarts_(self),
      ticked_at_(began_),
      read_at_(began_),
      recorded_at_(began_) {}

void Accountant::start(engine::Engine& engine, const protocol::ensemble::History* attempts) {
  engine_ = &engine;
  attempts_ = attempts;
}

Json Accountant::name_of(WorldId world) const {
  if (attempts_ == nullptr || world == kFirstWorld) return {};
  const auto [index, number] = protocol::AttemptId::of(engine_->directory().world(world));
  const protocol::ensemble::Member& member = attempts_->members.at(index);
  Json name = plan_.has_teams() ? Json{{"team", index}} : Json{{"member", member.name}};
  name["attempt"] = number;
  for (const protocol::ensemble::Attempt& each : member.attempts) {
    if (each.number < number) name["cause"] = protocol::ensemble::name_of(each.ending);
  }
  return name;
}

void Accountant::rank_moved(Rank rank, pid_t process) {
  if (engine_ == nullptr) return;
  const Directory& directory = engine_->directory();
  const WorldId id = directory.world_of(rank);
  const Time now = read_clock();
  if (process == 0) {
    const auto world = worlds_.find(id);
    if (world == worlds_.end() || !world->second.ranks.contains(rank)) return;
    Books& books = world->second.ranks.at(rank);
    read(world->second, rank, books, now);
    books.runs = false;
    milestones_["ranks_ended"] = now;
    return;
  }
  const auto [entry, is_new] = worlds_.try_emplace(id);
  World& world = entry->second;
  if (is_new) {
    world.id = id;
    world.group = group_of(name_of(id));
    world.size = directory.world(id).end - directory.world(id).first;
    world.standing.since = now;
  }
  // A team was recovering while it had no ranks, too.
  const std::optional<Time> lost_at = restarts_.predecessor_ended(id);
  const bool replaces = lost_at || directory.original_of(rank) != rank;
  const auto [books, is_first] = world.ranks.try_emplace(rank, lost_at.value_or(now), replaces);
  if (is_first) books->second.standing.since = now;
  books->second.meter.follow(process);
}

void Accountant::world_started(WorldId world) {
  if (const Json whose = name_of(world); !whose.empty())
    restarts_.started(engine_->directory(), world, whose, read_clock());
}

void Accountant::world_ended(WorldId id) {
  if (id == kFirstWorld) return;  // the job's last record has it
  const Time now = read_clock();
  const auto world = worlds_.find(id);
  std::optional<Standing> standing;
  if (world != worlds_.end()) {
    for (auto& [rank, books] : world->second.ranks) read(world->second, rank, books, now);
    standing = world->second.standing;
    ended_crews_.push_back(crew_of(world->second, false));
    worlds_.erase(world);
  }
  restarts_.ended(engine_->directory(), id, standing, now);
  if (ended_crews_.size() < kMostEndedCrews) return;
  records_.emplace_back(new_record(plan_, "crews_ended", self_, self_))
      .update({{"machine", self_}, {"crews", std::exchange(ended_crews_, Json::array())}});
}

void Accountant::machine_changed(MachineId machine, protocol::MachineState state) {
  restarts_.machine_changed(machine, state, read_clock());
}

void Accountant::read(World& world, Rank rank, Books& books, Time now) {
  const wire::TimeAccount* account = books.runs ? engine_->time_account(rank) : nullptr;
  if (account == nullptr) return;
  const RankMeter::Span& span = books.lately.emplace_back(books.meter.read(*account, now));
  books.all.add(span);
  spent_.add(span.spent);
  steps_ += static_cast<double>(span.steps) / world.size;
  ranks_on_core_ += span.on_core;
  if (const Time opened = account->opened_at;
      opened != Time{} && !milestones_.contains("began_work"))
    milestones_["initialized"] = std::clamp(opened, milestones_["initialized"], now);
  if (span.steps > 0 || span.spent.at_windows + span.spent.for_messages > 0)
    milestones_.try_emplace("began_work", now);
  world.standing.update(*account, now);
  books.standing.update(*account, now);
  for (books.lately_length += span.length;
       books.lately.size() > 1 && books.lately_length - books.lately.front().length >= kLately;
       books.lately.pop_front()) {
    books.lately_length -= books.lately.front().length;
  }
}

// The machine still works if it has computed at a good part of its mean rate since the last time.
void Accountant::note_work(Time now) {
  constexpr double kLeastRate = 0.25;
  const double more = spent_.computing - std::exchange(computing_read_, spent_.computing);
  const double part = to_seconds(now - std::exchange(read_at_, now)) / to_seconds(now - began_);
  if (more > kLeastRate * part * spent_.computing) milestones_["ended_work"] = now;
}

void Accountant::read_all(Time now) {
  for (auto& [id, world] : worlds_) {
    for (auto& [rank, books] : world.ranks) read(world, rank, books, now);
    restarts_.look_at(id, world.standing, now);
  }
  note_work(now);
}

void Accountant::tick(Time now) {
  if (now - ticked_at_ < kReadEvery) return;
  ticked_at_ = now;
  read_all(now);
  if (const protocol::LinkLoad load = engine_->link_load(); load.round_trip_us > 0) {
    link_.add(link_lately_.emplace_back(load));
    if (std::ssize(link_lately_) > kLately / kReadEvery) link_lately_.pop_front();
  }
  const Time shortest = plan_.is_ensemble() ? kShortestInFolder : kShortestRecord;
  if (now - recorded_at_ >= std::clamp((now - began_) / kAgePerRecord, shortest, kLongestRecord))
    record(false);
}

void Accountant::finish() {
  engine_ = nullptr;
  if (milestones_["ranks_ended"] > read_at_) note_work(milestones_["ranks_ended"]);
  if (spent_.total() > 0 || recorded_at_ != began_) record(true);
}

Crew Accountant::crew_of(const World& world, bool only_lately) const {
  Crew crew{.host = plan_.hosts[self_].name, .group = world.group, .world = number_of(world.id)};
  std::map<Rank, double> awaited;
  for (const auto& [rank, books] : world.ranks) {
    if (only_lately && !books.runs) continue;
    Tally tally = only_lately ? Tally{} : books.all;
    for (std::size_t i = 0; only_lately && i < books.lately.size(); ++i) tally.add(books.lately[i]);
    if (tally.spent.total() <= 0) continue;  // a spare
    const auto held = [](const Spent& own) {
      return own.share(&Spent::waiting) + own.share(&Spent::saving);
    };
    if (crew.ranks++ == 0 || held(tally.spent) < held(crew.of_busiest)) {
      crew.busiest = rank;
      crew.of_busiest = tally.spent;
    }
    crew.spent.add(tally.spent);
    crew.steps += static_cast<double>(tally.steps) / world.size;
    for (const auto& [other, seconds] : tally.awaited) {
      if ((awaited[other] += seconds) <= crew.awaited_seconds) continue;
      crew.awaited = other;
      crew.awaited_seconds = rounded_seconds(from_seconds(awaited[other]));
    }
  }
  return crew;
}

std::optional<Crew> Accountant::recent(WorldId world) const {
  const auto found = worlds_.find(world);
  return found != worlds_.end() ? std::optional(crew_of(found->second, true)) : std::nullopt;
}

Spent Accountant::recent_of(Rank rank) const {
  Spent spent;
  const auto world = worlds_.find(engine_->directory().world_of(rank));
  if (world == worlds_.end() || !world->second.ranks.contains(rank)) return spent;
  for (const RankMeter::Span& span : world->second.ranks.at(rank).lately) spent.add(span.spent);
  return spent;
}

Json Accountant::describe() {
  const Time now = read_clock();
  if (now - read_at_ >= kReadEvery / 4) read_all(now);
  Json crews = Json::array();
  for (const auto& [id, world] : worlds_) {
    const Crew crew = crew_of(world, true);
    if (crew.ranks > 0) crews.emplace_back(crew)["unsaved"] = unsaved_in(world, now);
  }
  LinkTally link;
  for (const protocol::LinkLoad& load : link_lately_) link.add(load);
  return {{"spent", spent_}, {"crews", crews}, {"link", link.mean()}};
}

Json Accountant::describe_cores() const {
  CoreTimes sum;
  for (const auto& [core, times] : times_of_cores()) {
    const auto start = cores_at_start_.find(core);
    if (start == cores_at_start_.end() || !std::ranges::binary_search(cores_, core)) continue;
    sum.busy += times.busy - start->second.busy;
    sum.idle += times.idle - start->second.idle;
    sum.for_disk += times.for_disk - start->second.for_disk;
    sum.stolen += times.stolen - start->second.stolen;
  }
  rusage engine{};
  getrusage(RUSAGE_SELF, &engine);
  return {{"count", cores_.size()},
          {"ranks", rounded_seconds(ranks_on_core_)},
          {"engine", seconds_of(engine.ru_utime)},
          {"engine_in_kernel", seconds_of(engine.ru_stime)},
          {"busy", rounded_seconds(sum.busy)},
          {"idle", rounded_seconds(sum.idle)},
          {"for_disk", rounded_seconds(sum.for_disk)},
          {"stolen", rounded_seconds(sum.stolen)}};
}

// A world may have several groups. One that has only restored, or has no state, goes by the others.
Json Accountant::unsaved_in(const World& world, Time now) const {
  Json worst = world.standing.describe_unsaved(now);
  for (const auto& [rank, books] : world.ranks) {
    const Standing& own = books.standing;
    const bool saves = own.restored ? own.steps > 0 : own.step >= 0;
    if (!saves || own.step < 0 || !books.runs || engine_->rank_finalized(rank)) continue;
    Json unsaved = own.describe_unsaved(now);
    if (own.name != world.standing.name && unsaved.at("seconds") > worst.at("seconds"))
      worst = std::move(unsaved);
  }
  worst["has_folder"] = !plan_.checkpoint_dir.empty() || plan_.is_ensemble();
  return worst;
}

// Of the crew that has most to lose, and of the checkpoints and windows that this machine keeps.
Json Accountant::describe_unsaved(Time now) const {
  Json worst;
  for (const auto& [id, world] : worlds_) {
    Json unsaved = unsaved_in(world, now);
    unsaved["group"] = world.group;
    if (worst.is_null() || unsaved.at("seconds") > worst.at("seconds")) worst = std::move(unsaved);
  }
  Json checkpoints = Json::array();
  Json mirrors = Json::array();
  if (!plan_.checkpoint_dir.empty() || plan_.is_ensemble()) {
    const protocol::Snapshot snapshot = engine_->snapshot();
    for (const protocol::MirrorSnapshot& each : snapshot.mirrors) {
      if (!each.is_unwritten || mirrors.size() >= kMostCheckpoints) continue;
      mirrors.push_back({{"name", each.name},
                         {"is_queue", each.is_queue},
                         {"unwritten_seconds", rounded_seconds(each.unwritten_for)}});
    }
    for (const protocol::CheckpointSnapshot& each : snapshot.checkpoints) {
      if (checkpoints.size() < kMostCheckpoints) checkpoints.push_back(describe_checkpoint(each));
    }
  }
  return {{"unsaved", worst}, {"checkpoints", checkpoints}, {"mirrored_windows", mirrors}};
}

// All figures are totals, so a record that is lost costs only detail.
void Accountant::record(bool is_last) {
  const Time now = recorded_at_ = read_clock();
  Json crews = std::exchange(ended_crews_, Json::array());
  if (is_last || ++records_without_crews_ * kCrewsPerRecord >= worlds_.size()) {
    records_without_crews_ = 0;
    for (const auto& [id, world] : worlds_) crews.push_back(crew_of(world, false));
  }
  Json& record = records_.emplace_back(new_record(plan_, "time_spent", self_, self_));
  record.update({{"machine", self_},
                 {"seconds", rounded_seconds(now - began_)},
                 {"spent", spent_},
                 {"steps", std::round(steps_ * 1000) / 1000},
                 {"cores", describe_cores()},
                 {"link", link_.mean()},
                 {"crews", std::move(crews)}});
  if (!is_last) record.update(describe_unsaved(now));
  for (const auto& [name, at] : milestones_) {
    if (at != Time{}) record["reached"][name] = rounded_seconds(at - began_);
  }
}

void Accountant::take_records(Json& records) {
  for (const Json& fields : restarts_.take())
    records_.emplace_back(new_record(plan_, "restarted", self_, self_)).update(fields);
  for (Json& record : std::exchange(records_, Json::array())) records.push_back(std::move(record));
}

}  // namespace tidelock::launch
