// A simulated job of real stores. One seed decides the order of every record, slice and piece of
// news.
#pragma once

#include <cstdlib>
#include <deque>
#include <functional>
#include <list>
#include <random>

#include "protocol/checkpoint/disk.hpp"
#include "protocol/checkpoint/store.hpp"
#include "unit/model_files.hpp"

namespace tidelock::protocol::checkpoint {

using Contents = std::vector<std::byte>;

// A window that may be touched only during a call.
struct ModelWindow final : Memory {
  explicit ModelWindow(Contents first) : Memory(nullptr), bytes(std::move(first)) {}
  Result read(std::span<const Run> runs, std::byte* packed) override;
  Moved write(std::span<const Run> runs, const std::byte* packed) override;

  Contents bytes;
  bool lent = false;
  bool restless = false;  // the program stores into each piece after it is read
};

// One call by a group of ranks, which behave as the library does.
struct ModelCall {
  struct Member {
    enum class State : std::uint8_t { kDue, kWaiting, kAnswered, kGone };
    Rank rank = 0;
    std::shared_ptr<ModelWindow> window;
    State state = State::kDue;
    wire::CheckpointResult result;
  };

  CallId id = 0;
  Task task{};
  std::int64_t step = 0;
  std::vector<Member> members;
  Excerpt excerpt;  // of each member
  bool in_background = false;
  bool is_offered = false;
  std::optional<Name> own_name;  // in place of the world's
  bool revoked = false;
  Outcome outcome = Outcome::kNone;  // once the survivors have agreed
};

class CheckpointWorld {
 public:
  CheckpointWorld(std::uint64_t seed, MachineId machines, Rank ranks_each,
                  disk::ModelFiles* folder = nullptr, const std::vector<std::string>& domains = {});

  // A drop or a sync has one rank, and no contents that matter.
  ModelCall& call(Task task, const std::vector<Rank>& ranks, std::vector<Contents> contents,
                  std::int64_t step = 0);
  // As ranks do before an offered save. Returns whether each that lives would go on to it.
  bool make_room(const Name& its_name, const std::vector<Rank>& ranks,
                 std::vector<Contents> contents);
  // Returns false if nothing can happen.
  bool step();
  // Returns how many steps there were.
  int run(int most = 1'000'000);
  void pass_time(Time time);

  // As the launcher does, before any call.
  void make_owner_file(const std::string& file);
  void crash(MachineId machine);
  void silence(MachineId machine, bool silent);
  // It runs on, and reaches those that have not yet heard.
  void expel(MachineId machine);
  // It is set aside, or returns if it was. A machine returns only once it knows that it was aside.
  void change_seat(MachineId machine);
  // Those hear it at once, whether or not it is true.
  void tell_only(const std::set<MachineId>& hearers, MachineId machine, MachineState state);
  void kill(Rank rank);
  void set_readiness(MachineId machine, Readiness readiness);
  // It is established at some step once the stores allow that. It may be a lost machine's host.
  MachineId join(std::optional<MachineId> as = {});
  // Returns whether it has left.
  bool leave_if_drained(MachineId machine);
  // Changes one field of a record that is under way between two stores.
  void damage_a_record();
  // Flips a bit in a compressed piece that is under way. Returns whether there was one.
  bool damage_a_squeezed_piece();
  bool has_written_off_all() const { return written_off_.first == lost_; }
  std::ptrdiff_t stores_in_use() const {
    return std::ranges::count_if(nodes_, [](const Node& node) { return node.store.is_in_use(); });
  }
  bool is_alive(Rank rank) const { return !killed_[rank] && !lost_[job_.machine_of[rank]]; }
  const Directory& directory() const { return directory_; }
  MachineId registrar(std::uint32_t term) const {
    return Layout(directory_).in_line(name, term).machine;
  }
  MachineId cataloguer(std::uint32_t term) const {
    return Layout(directory_).in_line({}, term).machine;
  }
  // As when every rank has finalized. Returns whether the job could end now.
  bool close();
  void stop();  // as by SIGTERM
  // Whether a machine that is left would fail the job for an unwritten save.
  bool has_given_up() const;
  void limit_memory(MachineId machine, std::int64_t bytes) { limits_[machine] = bytes; }

  std::int64_t memory(MachineId machine) const { return lost_[machine] ? 0 : used_[machine]; }
  std::int64_t memory() const;
  std::vector<CheckpointSnapshot> status() const;
  // How many checkpoints it is the registrar of.
  std::size_t names_at(MachineId machine) const;
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  Name name;
  std::vector<CheckpointEvent> events;
  bool disk_is_stuck = false;
  bool stores_work = true;  // or else they only take records
  bool has_slow_paths = true;
  // At some step once the stores allow it.
  bool writes_off_failures = std::getenv("TEST_WRITING_OFF") != nullptr;
  std::int64_t least_claimed = kLargestSegment;  // before the first call: see Room
  bool keeps_room_for_captures = false;
  std::int64_t records = 0;
  std::int64_t bytes_between_machines = 0;
  std::set<MachineId> receivers;  // of records

 private:
  using Action = std::function<void()>;
  using News = std::function<void(CheckpointStore&)>;

  struct ModelDisk final : Disk {
    ModelDisk(CheckpointWorld& its_world, disk::Files& folder, std::uint32_t number,
              MachineId its_machine)
        : Disk(folder, number, its_machine), world(its_world), machine(its_machine) {}
    Block allocate(std::size_t bytes) override { return world.allocate(machine, bytes); }
    void start(Action task, Time /*delay*/) override { tasks.push_back(std::move(task)); }

    CheckpointWorld& world;
    MachineId machine;
    std::list<Action> tasks;
  };

  struct Node final : Host {
    Node(CheckpointWorld& its_world, Rank its_rank);
    std::byte* send(Place to, std::size_t bytes) override;
    void tell(Rank own, const wire::CheckpointResult& result) override;
    Time shared_time() override { return world.now_; }
    Block allocate(std::size_t bytes) override { return world.allocate(machine, bytes); }
    Room& room() override { return world.room(machine); }
    SendQueue& send_queue() override { return world.send_queues_[machine]; }
    Disk* disk() override { return world.disks_.empty() ? nullptr : &world.disks_[machine]; }
    void run_in_store(Action action) override { handed_over.push_back(std::move(action)); }
    std::uint64_t question_membership() override { return 1; }
    bool is_settled(std::uint64_t /*question*/) override { return true; }
    bool has_failed(Rank other) override { return world.killed_[other]; }
    void checkpoint_event(const CheckpointEvent& event) override { world.events.push_back(event); }

    CheckpointWorld& world;
    Rank rank;
    MachineId machine;
    std::deque<News> news;
    std::list<Action> handed_over;
    CheckpointStore store;
  };

  std::byte* enqueue(const wire::Header& header);
  Room& room(MachineId machine);
  Block allocate(MachineId machine, std::size_t bytes);
  void offer_disk_work(std::vector<Action>& actions, std::vector<Action>& slow);
  bool is_slow(Rank from, Rank to) const;
  void announce(MachineId machine, MachineState state);
  void tell_all(const News& news, std::optional<MachineId> but = {});
  bool are_lists_at_rest() const;
  bool write_off();
  void deliver(Rank from, Rank to);
  void offer_moves(ModelCall& call, std::vector<Action>& actions);
  void leave(ModelCall& call, ModelCall::Member& member);
  void agree(ModelCall& call);

  std::mt19937_64 random_;
  std::uint64_t lag_;
  Job job_;
  Directory directory_;
  Rank ranks_each_;
  std::uint32_t seats_;
  std::uint32_t established_;  // of those
  std::vector<News> history_;
  Time now_{};
  std::deque<std::int64_t> used_;
  std::vector<std::int64_t> limits_;
  std::vector<bool> crashed_;
  std::vector<bool> lost_;
  std::pair<std::vector<bool>, std::uint32_t> written_off_;  // with the changes of seats
  std::vector<bool> silent_;
  std::vector<Readiness> readiness_;
  std::vector<bool> killed_;
  std::deque<ModelDisk> disks_;  // none without a folder
  std::map<MachineId, SendQueue> send_queues_;
  std::map<MachineId, Room> rooms_;
  std::deque<Node> nodes_;
  std::map<std::pair<Rank, Rank>, std::deque<Buffer>> queues_;
  std::list<ModelCall> calls_;
};

}  // namespace tidelock::protocol::checkpoint
