#include "unit/checkpoint_world.hpp"

#include <gtest/gtest.h>

#include <limits>

#include "protocol/disk/catalog_writer.hpp"

namespace tidelock::protocol::checkpoint {
namespace {

using State = ModelCall::Member::State;

Job job_of(MachineId machines, Rank ranks_each, const std::vector<std::string>& domains) {
  Job job{std::vector<MachineEntry>(machines)};
  for (MachineId id = 0; id < machines; ++id) job.machines[id].name = std::to_string(id);
  for (std::size_t i = 0; i < domains.size(); ++i) job.machines.at(i).domain = domains[i];
  for (Rank rank = 0; rank < machines * ranks_each; ++rank) {
    job.machine_of.push_back(rank / ranks_each);
  }
  return job;
}

}  // namespace

Memory::Result ModelWindow::read(std::span<const Run> runs, std::byte* packed) {
  EXPECT_TRUE(lent && runs[0].offset + runs[0].length <= std::ssize(bytes));
  std::memcpy(packed, &bytes.at(runs[0].offset), runs[0].length);
  if (restless) bytes.at(runs[0].offset) ^= std::byte{0x80};
  return Result::kDone;
}

Memory::Moved ModelWindow::write(std::span<const Run> runs, const std::byte* packed) {
  EXPECT_TRUE(lent && runs[0].offset + runs[0].length <= std::ssize(bytes));
  std::memcpy(&bytes.at(runs[0].offset), packed, runs[0].length);
  return {};
}

CheckpointWorld::Node::Node(CheckpointWorld& its_world, Rank its_rank)
    : world(its_world),
      rank(its_rank),
      machine(world.job_.machine_of[rank]),
      store(world.directory_.place_of(rank), world.directory_, *this, world.now_) {}

std::byte* CheckpointWorld::Node::send(Place to, std::size_t bytes) {
  if (to.machine != machine) world.bytes_between_machines += static_cast<std::int64_t>(bytes);
  world.receivers.insert(to.machine);
  return world.enqueue({static_cast<std::uint32_t>(bytes), wire::Kind::kCheckpointStore, rank,
                        to.machine * world.ranks_each_ + number_of(to.slot)});
}

void CheckpointWorld::Node::tell(Rank own, const wire::CheckpointResult& result) {
  wire::put(world.enqueue(wire::header_for<wire::CheckpointResult>(own, own)), result);
}

std::byte* CheckpointWorld::enqueue(const wire::Header& header) {
  EXPECT_LE(header.body_bytes, wire::kMaxBodyBytes);
  ++records;
  Buffer& record = queues_[{header.source, header.destination}].emplace_back();
  return wire::start_record(record.extend(wire::record_bytes(header.body_bytes)), header);
}

Room& CheckpointWorld::room(MachineId machine) {
  const auto has_room = [=, this](std::int64_t bytes) {
    return bytes <= limits_[machine] - used_[machine];
  };
  const auto in_use = [=, this] { return used_[machine]; };
  Room& found = rooms_.try_emplace(machine, has_room, in_use, least_claimed).first->second;
  found.slots = keeps_room_for_captures ? ranks_each_ : 0;
  return found;
}

Block CheckpointWorld::allocate(MachineId machine, std::size_t bytes) {
  const auto size = static_cast<std::int64_t>(bytes);
  std::int64_t& used = used_[machine];
  if (size > limits_[machine] - used) return nullptr;
  used += size;
  auto* block = new std::byte[bytes];
  std::memset(block, 0xEE, bytes);
  return {block, [&used, size](const std::byte* freed) {
            used -= size;
            delete[] freed;
          }};
}

CheckpointWorld::CheckpointWorld(std::uint64_t seed, MachineId machines, Rank ranks_each,
                                 disk::ModelFiles* folder, const std::vector<std::string>& domains)
    : name(Name::of("name " + std::to_string(seed))),
      random_(seed),
      lag_(random_()),
      job_(job_of(machines, ranks_each, domains)),
      directory_(job_),
      ranks_each_(ranks_each),
      seats_(machines),
      established_(machines),
      used_(machines),
      limits_(machines, std::numeric_limits<std::int64_t>::max()),
      crashed_(machines),
      lost_(machines),
      silent_(machines),
      readiness_(machines),
      killed_(job_.machine_of.size()) {
  if (folder != nullptr) {
    const std::uint32_t number = next_job_number(*folder);
    disk::CatalogWriter(*folder, {number, 0}).open();
    for (MachineId machine = 0; machine < machines; ++machine)
      disks_.emplace_back(*this, *folder, number, machine);
  }
  for (Rank rank = 0; rank < job_.machine_of.size(); ++rank) nodes_.emplace_back(*this, rank);
}

ModelCall& CheckpointWorld::call(Task task, const std::vector<Rank>& ranks,
                                 std::vector<Contents> contents, std::int64_t step) {
  ModelCall& added = calls_.emplace_back(ModelCall{calls_.size() + 1, task, step});
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    added.members.push_back({ranks[i], std::make_shared<ModelWindow>(std::move(contents.at(i)))});
  }
  return added;
}

bool CheckpointWorld::make_room(const Name& its_name, const std::vector<Rank>& ranks,
                                std::vector<Contents> contents) {
  const auto members = static_cast<std::uint32_t>(ranks.size());
  bool all_go_on = true;
  for (std::uint32_t i = 0; i < members; ++i) {
    if (!is_alive(ranks[i])) continue;
    const auto window = std::make_shared<ModelWindow>(std::move(contents.at(i)));
    window->lent = true;
    all_go_on &= nodes_[ranks[i]].store.make_room({.member = i,
                                                   .members = members,
                                                   .name = its_name,
                                                   .offer = {.machines = members / ranks_each_}},
                                                  {window, std::ssize(window->bytes)});
  }
  for (const Rank rank : ranks) {
    if (!all_go_on) nodes_[rank].store.end_call(0);
  }
  return all_go_on;
}

// Some paths, and some stores' news, lag far behind the rest.
bool CheckpointWorld::is_slow(Rank from, Rank to) const {
  return has_slow_paths && ((lag_ + from) * lag_ + to) * 0x9e3779b97f4a7c15 >> 62 == 0;
}

bool CheckpointWorld::step() {
  std::vector<Action> actions;
  std::vector<Action> slow;
  for (const auto& [pair, queue] : queues_) {
    const MachineId from = job_.machine_of[pair.first];
    const MachineId to = job_.machine_of[pair.second];
    if (crashed_[to] || (from != to && (silent_[from] || silent_[to]))) continue;
    (is_slow(pair.first, pair.second) ? slow : actions).emplace_back([this, both = pair] {
      deliver(both.first, both.second);
    });
  }
  for (Node& node : nodes_) {
    if (crashed_[node.machine]) continue;
    if (stores_work && node.store.busy()) actions.emplace_back([&node] { node.store.work(1); });
    if (node.news.empty() || silent_[node.machine]) continue;
    (is_slow(node.rank, ~Rank{0}) ? slow : actions).emplace_back([&node] {
      node.news.front()(node.store);
      node.store.spread_news();
      node.news.pop_front();
    });
  }
  if (writes_off_failures && write_off()) return true;
  if (established_ < seats_ && are_lists_at_rest()) {
    established_ = seats_;
    tell_all([count = established_](CheckpointStore& store) { store.set_established(count); });
    return true;
  }
  offer_disk_work(actions, slow);
  for (ModelCall& each : calls_) offer_moves(each, actions);
  if (!slow.empty() && (actions.empty() || below(100) == 0)) actions.swap(slow);
  if (actions.empty()) return false;
  actions[below(actions.size())]();
  return true;
}

// A machine that is silent, or has been expelled, still reaches the file system.
void CheckpointWorld::offer_disk_work(std::vector<Action>& actions, std::vector<Action>& slow) {
  const auto offer = [&](MachineId machine, std::list<Action>& tasks) {
    if (crashed_[machine] || tasks.empty()) return;
    (is_slow(machine, ~Rank{1}) ? slow : actions).emplace_back([this, &tasks] {
      const auto chosen = std::next(tasks.begin(), static_cast<int>(below(tasks.size())));
      const Action task = std::move(*chosen);
      tasks.erase(chosen);
      task();
    });
  };
  for (ModelDisk& each : disks_) {
    if (!disk_is_stuck) offer(each.machine, each.tasks);
  }
  for (Node& node : nodes_) offer(node.machine, node.handed_over);
}

void CheckpointWorld::stop() {
  for (ModelDisk& each : disks_) each.hurried = each.is_stopping = true;
}

bool CheckpointWorld::close() {
  for (ModelDisk& each : disks_) each.closing = true;
  pass_time(timing::kTick);
  return std::ranges::all_of(
      disks_, [&](const ModelDisk& each) { return lost_[each.machine] || each.is_done(); });
}

int CheckpointWorld::run(int most) {
  int steps = 0;
  while (steps < most && step()) ++steps;
  return steps;
}

void CheckpointWorld::pass_time(Time time) {
  now_ += time;
  for (Node& node : nodes_) {
    if (!crashed_[node.machine] && node.store.wants_tick()) node.store.tick();
  }
}

void CheckpointWorld::deliver(Rank from, Rank to) {
  std::deque<Buffer>& queue = queues_[{from, to}];
  const Buffer buffer = std::move(queue.front());
  queue.pop_front();
  if (queue.empty()) queues_.erase({from, to});
  Bytes bytes = buffer.view();
  const wire::Record record = wire::take_record(bytes);
  if (record.header.kind == wire::Kind::kCheckpointStore)
    return nodes_[to].store.receive(directory_.place_of(from), record.body);
  const auto result = record.as<wire::CheckpointResult>().value();
  ModelCall& answered = *std::ranges::find(calls_, result.call, &ModelCall::id);
  ModelCall::Member& member = *std::ranges::find(answered.members, to, &ModelCall::Member::rank);
  if (member.state != State::kWaiting) return;
  if (result.outcome == Outcome::kCaptured) {
    member.window->lent = false;
    std::ranges::fill(member.window->bytes, std::byte{0xCC});
    return;
  }
  member.result = result;
  member.state = State::kAnswered;
  member.window->lent = false;
}

void CheckpointWorld::offer_moves(ModelCall& call, std::vector<Action>& actions) {
  if (call.outcome != Outcome::kNone) return;
  const bool broken = call.revoked || std::ranges::any_of(call.members, [&](const auto& member) {
                        return !is_alive(member.rank);
                      });
  bool ready = true;
  for (ModelCall::Member& member : call.members) {
    if (killed_[member.rank] || crashed_[job_.machine_of[member.rank]]) continue;
    const bool unfinished = member.state == State::kDue || member.state == State::kWaiting;
    ready &= !is_alive(member.rank) || !unfinished;
    if (unfinished && broken && is_alive(member.rank)) {
      actions.emplace_back([&] { leave(call, member); });
    }
    if (member.state != State::kDue) continue;
    actions.emplace_back([&] {
      member.state = State::kWaiting;
      member.window->lent = true;
      nodes_[member.rank].store.begin_call(
          member.rank,
          {.call = call.id,
           .task = call.task,
           .member = static_cast<std::uint32_t>(&member - call.members.data()),
           .members = static_cast<std::uint32_t>(call.members.size()),
           .step = call.step,
           .in_background = call.in_background,
           .name = call.own_name.value_or(name),
           .excerpt = call.excerpt,
           .offer = {.machines = call.is_offered}},
          {member.window, std::ssize(member.window->bytes)});
    });
  }
  if (ready) actions.emplace_back([&] { agree(call); });
}

void CheckpointWorld::leave(ModelCall& call, ModelCall::Member& member) {
  nodes_[member.rank].store.end_call(call.id);
  member.state = State::kGone;
  member.window->lent = false;
}

void CheckpointWorld::agree(ModelCall& call) {
  call.outcome = Outcome::kDone;
  for (ModelCall::Member& member : call.members) {
    if (!is_alive(member.rank) || member.state == State::kGone) {
      call.outcome = Outcome::kAbandoned;
    } else if (call.outcome == Outcome::kDone) {
      call.outcome = member.result.outcome;
    }
    if (is_alive(member.rank)) leave(call, member);
  }
  if (call.outcome != Outcome::kDone) return;
  call.step = call.members[0].result.step;
  for (const auto& member : call.members) EXPECT_EQ(member.result.step, call.step);
}

void CheckpointWorld::tell_all(const News& news, std::optional<MachineId> but) {
  history_.push_back(news);
  for (Node& node : nodes_) {
    if (node.machine != but) node.news.push_back(news);
  }
}

void CheckpointWorld::announce(MachineId machine, MachineState state) {
  tell_all([=, readiness = readiness_[machine]](
               CheckpointStore& store) { store.machine_changed(machine, state, readiness); },
           is_final(state) ? std::nullopt : std::optional(machine));
}

void CheckpointWorld::set_readiness(MachineId machine, Readiness readiness) {
  readiness_[machine] = readiness;
  tell_all([=](CheckpointStore& store) {
    store.machine_changed(machine, MachineState::kLive, readiness);
  });
}

MachineId CheckpointWorld::join(std::optional<MachineId> as) {
  const auto machine = static_cast<MachineId>(directory_.machines());
  MachineEntry entry;
  entry.name = std::to_string(machine);
  if (as) entry = directory_.machine(*as);
  entry.slots = ranks_each_;
  directory_.add_machine(entry);
  ++seats_;
  directory_.add_world({.slots = {{machine, SlotId{}, ranks_each_}}});
  used_.push_back(0);
  limits_.push_back(std::numeric_limits<std::int64_t>::max());
  for (std::vector<bool>* flags : {&crashed_, &lost_, &silent_}) flags->push_back(false);
  readiness_.push_back(Readiness::kJoining);
  if (!disks_.empty()) disks_.emplace_back(*this, disks_[0].files, disks_[0].job, machine);
  job_.machine_of.resize(directory_.ranks(), machine);
  killed_.resize(directory_.ranks());
  while (nodes_.size() < directory_.ranks()) {
    CheckpointStore& store = nodes_.emplace_back(*this, nodes_.size()).store;
    for (const News& news : history_) news(store);
  }
  // Links carry word of a machine ahead of any record that names it.
  for (Node& node : nodes_) {
    if (crashed_[node.machine]) continue;
    node.store.machine_changed(machine, MachineState::kLive, Readiness::kJoining);
    node.store.spread_news();
  }
  set_readiness(machine, Readiness::kReady);
  return machine;
}

bool CheckpointWorld::write_off() {
  const std::pair losses{lost_, directory_.seat_changes()};
  if (written_off_ == losses || !are_lists_at_rest()) return false;
  written_off_ = losses;
  tell_all([losses](CheckpointStore& store) {
    store.write_off_seat_changes(losses.second);
    for (MachineId machine = 0; machine < losses.first.size(); ++machine) {
      if (losses.first[machine]) store.write_off(machine);
    }
  });
  return true;
}

bool CheckpointWorld::are_lists_at_rest() const {
  return std::ranges::all_of(nodes_, [&](const Node& node) {
    return lost_[node.machine] || (node.news.empty() && !node.store.is_moving_lists());
  });
}

bool CheckpointWorld::leave_if_drained(MachineId machine) {
  const bool is_drained = std::ranges::all_of(
      nodes_, [&](const Node& node) { return node.machine != machine || node.store.is_drained(); });
  if (is_drained) crash(machine);
  return is_drained;
}

bool CheckpointWorld::has_given_up() const {
  return std::ranges::any_of(
      disks_, [&](const ModelDisk& each) { return !lost_[each.machine] && each.gave_up; });
}

void CheckpointWorld::make_owner_file(const std::string& file) {
  disks_.at(0).files.create(file);
  for (ModelDisk& each : disks_) each.owner_file = file;
}

void CheckpointWorld::crash(MachineId machine) {
  crashed_[machine] = lost_[machine] = true;
  for (auto& [pair, queue] : queues_) {
    if (job_.machine_of[pair.first] == machine) queue.resize(below(queue.size() + 1));
  }
  std::erase_if(queues_, [](const auto& each) { return each.second.empty(); });
  announce(machine, MachineState::kCrashed);
}

void CheckpointWorld::silence(MachineId machine, bool silent) {
  silent_[machine] = silent;
  announce(machine, silent ? MachineState::kUnreachable : MachineState::kLive);
}

void CheckpointWorld::expel(MachineId machine) {
  lost_[machine] = true;
  silent_[machine] = false;
  announce(machine, MachineState::kExpelled);
}

void CheckpointWorld::change_seat(MachineId machine) {
  const bool returns = directory_.is_aside(machine);
  for (Node& node : nodes_) {
    if (!returns || node.machine != machine) continue;
    node.store.set_seat_changes(directory_.seat_changes());
    node.store.spread_news();
  }
  seats_ += returns ? 1 : 0;
  directory_.change_seat(machine, directory_.machines());
  tell_all([count = directory_.seat_changes()](CheckpointStore& store) {
    store.set_seat_changes(count);
  });
}

void CheckpointWorld::tell_only(const std::set<MachineId>& hearers, MachineId machine,
                                MachineState state) {
  for (Node& node : nodes_) {
    if (!hearers.contains(node.machine)) continue;
    node.store.machine_changed(machine, state, readiness_[machine]);
    node.store.spread_news();
  }
}

void CheckpointWorld::kill(Rank rank) {
  killed_[rank] = true;
  if (!crashed_[job_.machine_of[rank]]) nodes_[rank].store.rank_ended();
  for (ModelCall& each : calls_) {
    for (ModelCall::Member& member : each.members) member.window->lent &= member.rank != rank;
  }
}

void CheckpointWorld::damage_a_record() {
  if (queues_.empty()) return;
  Buffer& record = std::next(queues_.begin(), static_cast<int>(below(queues_.size())))->second[0];
  Bytes bytes = record.view();
  if (wire::take_record(bytes).header.kind != wire::Kind::kCheckpointStore) return;
  const std::size_t note = sizeof(wire::Header) + sizeof(Envelope);
  const std::size_t words = std::min<std::size_t>(record.size() - note, 96) / 4;
  const std::array<std::uint64_t, 4> values{0, below(12), below(200'000), random_()};
  std::memcpy(record.data() + (below(8) == 0 ? sizeof(wire::Header) : note + 4 * below(words)),
              &values.at(below(4)), 4);
}

bool CheckpointWorld::damage_a_squeezed_piece() {
  for (auto& [pair, queue] : queues_) {
    Buffer& buffer = queue.front();
    Bytes bytes = buffer.view();
    const wire::Record record = wire::take_record(bytes);
    Bytes body = record.body;
    if (record.header.kind != wire::Kind::kCheckpointStore ||
        wire::take<Envelope>(body).value().topic != Topic::kPiece ||
        wire::take<Piece>(body).value().code <= Code::kPlain) {
      continue;
    }
    buffer.data()[body.data() - buffer.data() + below(body.size())] ^= std::byte(1 << below(8));
    return true;
  }
  return false;
}

std::int64_t CheckpointWorld::memory() const {
  std::int64_t all = 0;
  for (MachineId machine = 0; machine < used_.size(); ++machine) all += memory(machine);
  return all;
}

std::size_t CheckpointWorld::names_at(MachineId machine) const {
  Snapshot snapshot;
  for (const Node& node : nodes_) {
    if (node.machine == machine) node.store.describe(snapshot);
  }
  return snapshot.checkpoints.size();
}

std::vector<CheckpointSnapshot> CheckpointWorld::status() const {
  Snapshot snapshot;
  for (const Node& node : nodes_) {
    if (!lost_[node.machine]) node.store.describe(snapshot);
  }
  return snapshot.checkpoints;
}

}  // namespace tidelock::protocol::checkpoint
