// A machine for the fuzzers to feed. Its windows are plain allocations, so that the address
// sanitizer sees any access outside them.
#pragma once

#include <cstdlib>
#include <map>
#include <system_error>

#include "fuzz/input.hpp"
#include "harness/memory_outbox.hpp"
#include "protocol/machine.hpp"

namespace tidelock::fuzz {

inline void insist(bool holds) {
  if (!holds) std::abort();
}

class Subject final : protocol::Machine::Host, protocol::Transport {
 public:
  static constexpr MachineId kMachines = 11;  // more than one machine has links
  static constexpr Rank kLocalRanks = 3;      // the first ones; each other machine has two

  Subject(const std::uint8_t* data, std::size_t size) : input(data, size) {
    for (Rank rank = 0; rank < kLocalRanks; ++rank) {
      const wire::Expose window{.window = 0, .size = kWindowBytes};
      send({wire::header_for<wire::Expose>(rank, rank), wire::bytes_of(window)});
    }
    const wire::Note note{wire::Milestone::kWindowHandler};
    send({wire::header_for<wire::Note>(0, 0), wire::bytes_of(note)});
  }

  // Feeds input to `step` until there is none left, with the passage of time and faults between.
  template <class Step>
  void run(Step step) {
    while (input.remaining_bytes() > 0 && !ended_) {
      const int choice = input.below<int>(32);
      if (choice < 28) {
        step();
      } else if (choice < 30) {
        for (int ticks = choice == 29 ? 14 : 1; ticks > 0 && ticks_left_ > 0;
             --ticks, --ticks_left_) {
          clock_ += 300ms;
          machine.beat();
          machine.tick();
        }
      } else if (choice == 30) {
        machine.rank_stopped(input.below(kLocalRanks));
      } else {
        machine.rank_ended(input.below(kLocalRanks), 9);
      }
      machine.data().chores().do_one(machine.turn());
      machine.settle();
    }
  }

  // As from the record's source.
  void send(const wire::Record& record) {
    if (!record) return;
    insist(record.header.source < kLocalRanks);
    outboxes_[record.header.source].post(record.header, record.body);
    machine.data().outboxes().drain(machine.turn(), record.header.source,
                                    protocol::DataPath::Reach::kUntilCongested);
  }

 private:
  Time clock_ = 100s;

 public:
  Input input;
  const Job job = make_job();
  Directory directory{job};
  protocol::Machine machine{directory, 0, 2, *this, *this};

 private:
  static constexpr std::int64_t kWindowBytes = 48;

  struct Window final : protocol::Memory {
    explicit Window(std::unique_ptr<std::byte[]> owned)
        : Memory(owned.get()), bytes(std::move(owned)) {}
    std::unique_ptr<std::byte[]> bytes;
  };

  static Job make_job() {
    Job made{std::vector<MachineEntry>(kMachines), std::vector<MachineId>(kLocalRanks), 5s, 2s};
    for (MachineId id = 1; id < kMachines; ++id)
      made.machine_of.insert(made.machine_of.end(), 2, id);
    return made;
  }

  std::byte* deliver(Rank rank, std::size_t bytes) override {
    insist(directory.is_on(rank, 0) && bytes <= wire::record_bytes(wire::kMaxBodyBytes));
    delivered_ = std::vector<std::byte>(bytes);
    return delivered_.data();
  }
  protocol::Outbox& outbox(Rank rank) override {
    insist(directory.is_on(rank, 0));
    return outboxes_[rank];
  }
  void publish(Rank rank) override { insist(directory.is_on(rank, 0)); }
  void chores_waiting() override {}
  void errands_waiting() override {}
  Time read_clock() const override { return clock_; }
  std::unique_ptr<protocol::Memory> open_memory(Rank /*rank*/,
                                                const wire::Expose& window) override {
    if (window.size > 1 << 16) throw std::system_error(ENOMEM, std::generic_category());
    return std::make_unique<Window>(std::make_unique<std::byte[]>(window.size));
  }
  void send_datagram(MachineId to, Bytes /*payload*/) override {
    insist(to != 0 && to < kMachines);
  }
  std::size_t send(protocol::LinkId link, std::span<const Bytes> frames) override {
    insist(link.peer != 0 && link.peer < kMachines);
    return frames.size();
  }
  void rank_attached(Rank /*rank*/, std::int64_t /*pid*/) override {}
  void machine_changed(MachineId id, protocol::MachineState /*state*/) override {
    insist(id < kMachines);
  }
  void rank_failed(const protocol::RankEnd& end) override { insist(end.rank < directory.ranks()); }
  void lock_event(const protocol::LockEvent& event) override {
    insist(directory.is_on(event.target, 0));
  }
  void dismiss_ranks() override {}
  void job_ended(const protocol::Verdict& /*verdict*/) override { ended_ = true; }

  std::map<Rank, harness::MemoryOutbox> outboxes_;
  std::vector<std::byte> delivered_;
  int ticks_left_ = 60;  // enough for every time limit but the longest, and keeps runs quick
  bool ended_ = false;
};

}  // namespace tidelock::fuzz
