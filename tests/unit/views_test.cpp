// Agreement on views, under worse conditions than the simulator's detectors would ever produce:
// arbitrary opinions, rival proposers, and messages that arrive late, twice or never.
#include "protocol/cluster/views.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <random>

namespace tidelock::protocol::cluster {
namespace {

MachineSet set_of(std::size_t machines, std::initializer_list<MachineId> members) {
  MachineSet set(machines);
  for (const MachineId member : members) set.set(member);
  return set;
}

TEST(Views, QuorumsShrinkOnlyAsFarAsIsSafe) {
  const Views four(4, 0);
  EXPECT_TRUE(four.is_quorum(set_of(4, {0, 1, 2}), set_of(4, {})));
  EXPECT_FALSE(four.is_quorum(set_of(4, {0, 1}), set_of(4, {})));
  EXPECT_TRUE(four.is_quorum(set_of(4, {0, 1}), set_of(4, {3})));
  const Views five(5, 0);
  // Machines 2, 3 and 4 may have expelled 0 and 1 before two of them crashed.
  EXPECT_FALSE(five.is_quorum(set_of(5, {0, 1}), set_of(5, {3, 4})));
  EXPECT_TRUE(five.is_quorum(set_of(5, {0, 1}), set_of(5, {2, 3, 4})));
}

class Chaos {
 public:
  explicit Chaos(unsigned seed) : random_(seed), size_(2 + random_() % 5), dead_(size_) {
    for (MachineId id = 0; id < size_; ++id) machines_.push_back({{size_, id}, dead_});
  }

  void step() {
    const MachineId id = random_() % size_;
    Machine& machine = machines_[id];
    if (dead_[id]) return;
    now_ += 300ms;
    const unsigned choice = random_() % 100;
    if (choice < 1) {
      side_ = any_set();
    } else if (choice < 3) {
      dead_.set(id);
    } else if (choice < 10) {
      machine.crashed |= dead_ & (any_set() | any_set());
    } else if (!machine.agreement.members()[id]) {
      return;
    } else if (choice < 25) {
      MachineSet live = (random_() % 2 == 0 ? any_set()
                         : side_[id]        ? side_
                                            : ~side_) -
                        machine.crashed;
      const MachineSet suspects = ~live.set(id);
      machine.agreement.wishes.starts.resize(random_() % 2, {.token = sent_.size() + 1});
      machine.agreement.tick({machine.crashed, live, suspects, suspects, 0s, choice < 15}, now_);
    } else if (!sent_.empty()) {
      const std::size_t age = random_() % (choice < 90 ? 4 : sent_.size());
      const Message& message = sent_[sent_.size() - 1 - age % sent_.size()];
      if (side_[message.from] == side_[id]) deliver(machine, message);
    }
    const Views& state = machine.agreement;
    sent_.push_back(
        {id,
         state.ballot(),
         {state.view(), ~state.members(), machine.crashed, state.amendments(), state.changes()}});
    if (state.members()[id] && !machine.views.contains(state.view())) {
      for (const WorldStart& start : state.changes().starts) machine.worlds.push_back(start.token);
    }
    machine.views[state.view()] = state.members();
  }

  // Returns the number of the newest view, or nothing if two living machines differ on any view.
  // A machine that an earlier view removed may hear of that from any version of a later one.
  std::optional<std::uint32_t> agreed_view() const {
    std::map<std::uint32_t, MachineSet> views{{0, ~MachineSet(size_)}};
    for (MachineId id = 0; id < size_; ++id) {
      if (dead_[id]) continue;
      for (const auto& [number, members] : machines_[id].views) {
        if (!members[id] && was_removed_before(id, number)) continue;
        if (views.emplace(number, members).first->second != members) return std::nullopt;
      }
    }
    return views.rbegin()->first;
  }

  // The most worlds that a living machine knows, or nothing if another's do not begin the same.
  std::optional<std::size_t> agreed_worlds() const {
    std::vector<std::uint64_t> longest;
    for (MachineId id = 0; id < size_; ++id) {
      if (dead_[id]) continue;
      const std::vector<std::uint64_t>& own = machines_[id].worlds;
      const auto [mine, theirs] = std::ranges::mismatch(own, longest);
      if (mine != own.end() && theirs != longest.end()) return std::nullopt;
      if (mine != own.end()) longest = own;
    }
    return longest.size();
  }

 private:
  struct Machine {
    Views agreement;
    MachineSet crashed;
    std::map<std::uint32_t, MachineSet> views;
    std::vector<std::uint64_t> worlds;  // their tokens, in order
  };
  struct Message {
    MachineId from;
    std::optional<ViewProposal> ballot;
    View view;
  };

  bool was_removed_before(MachineId id, std::uint32_t view) const {
    for (MachineId other = 0; other < size_; ++other) {
      for (const auto& [number, members] : machines_[other].views) {
        if (!dead_[other] && number < view && !members[id]) return true;
      }
    }
    return false;
  }

  MachineSet any_set() { return MachineSet(size_, random_()); }

  void deliver(Machine& machine, const Message& message) {
    if (machine.crashed[message.from] || !machine.agreement.members()[message.from]) return;
    if (message.ballot) {
      machine.crashed |= message.ballot->crashed;
      machine.agreement.receive(*message.ballot, any_set() | (side_[message.from] ? ~side_ : side_),
                                now_);
    } else {
      machine.crashed |= message.view.crashed;
      machine.agreement.receive(message.view);
    }
  }

  std::mt19937 random_;
  const std::size_t size_;
  MachineSet dead_;
  MachineSet side_ = any_set();  // of a partition, which moves now and then
  std::deque<Machine> machines_;
  std::vector<Message> sent_;
  Time now_{};
};

TEST(Views, LivingMachinesNeverHoldTwoVersionsOfAView) {
  int decided = 0;
  int with_worlds = 0;
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    Chaos chaos(seed);
    std::optional<std::uint32_t> view;
    for (int step = 1; step <= 300; ++step) {
      chaos.step();
      if (step % 5 != 0) continue;
      view = chaos.agreed_view();
      ASSERT_TRUE(view) << "seed " << seed << ", step " << step;
      ASSERT_TRUE(chaos.agreed_worlds()) << "seed " << seed << ", step " << step;
    }
    decided += *view > 0 ? 1 : 0;
    with_worlds += chaos.agreed_worlds() > 1 ? 1 : 0;
  }
  EXPECT_GT(decided, 5000);
  EXPECT_GT(with_worlds, 1000);
}

TEST(Views, AMachineThatIsRemovedHidesNoAmendmentFromThoseThatItTells) {
  const View view{.number = 5, .removed = set_of(5, {4}), .amendments = 2};
  Views removed(5, 4);
  ASSERT_TRUE(removed.receive(view));
  Views lagging(5, 3);
  EXPECT_FALSE(lagging.receive(View{removed.view(), ~removed.members(), {}, removed.amendments()}));
}

}  // namespace
}  // namespace tidelock::protocol::cluster
