// Spares and replacements in a simulated job, with a rank killed or silenced at each step in turn.
// Letters, versions and reports of failure all travel apart, and are delayed without bound.
#include "protocol/spares/spares.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>
#include <numeric>
#include <random>
#include <set>

#include "protocol/agreement/result_keeper.hpp"

namespace tidelock::protocol::spares {
namespace {

constexpr ContextId kPool = 1;

struct Script {
  int groups = 2;
  int group_size = 3;
  int spares = 3;
  int dead_in_each = 1;   // from the start
  int calls = 2;          // replacements that each group makes, one after another
  bool computes = false;  // after each call, a rank reads nothing until all else has happened
};

class Job {
 public:
  Job(const Script& script, unsigned seed) : script_(script), random_(seed) {
    everybody_.resize(script.groups * script.group_size + script.spares);
    std::iota(everybody_.begin(), everybody_.end(), 0);
    for (const Rank rank : everybody_) nodes_.emplace_back(*this, rank);
    // The spares have been waiting for a while, and the first deaths have happened.
    for (Node& node : nodes_) {
      const int group = static_cast<int>(node.rank) / script.group_size;
      if (group >= script.groups) node.wait();
      if (group < script.groups &&
          (node.rank + seed) % script.group_size < 1U * script.dead_in_each)
        kill(node.rank);
    }
    run();
    for (Node& node : nodes_) {
      if (node.waiting) continue;
      const Rank first = node.rank / script.group_size * script.group_size;
      node.group.assign(&everybody_[first], &everybody_[first] + script.group_size);
      node.comm = 100 + first;
      node.calls_left = script.calls;
      node.work();
    }
  }

  // Returns whether anything is left to happen, other than to silent ranks.
  bool run(int steps = -1) {
    for (; steps != 0 && !events_.empty(); --steps) {
      std::swap(events_[random_() % events_.size()], events_.back());
      const Event event = std::move(events_.back());
      events_.pop_back();
      Node& node = nodes_[event.at];
      if (node.dead) continue;
      if (node.silent || (node.computing && !event.is_for_keeper)) {
        held_.push_back(event);
        continue;
      }
      event.action(node);
      node.follow();
    }
    return !events_.empty();
  }

  void kill(Rank victim) {
    if (std::exchange(nodes_[victim].dead, true)) return;
    report(victim, Presence::kFailed);
  }
  void silence(Rank victim) {
    nodes_[victim].silent = true;
    report(victim, Presence::kAway);
  }
  void wake(Rank victim) {
    nodes_[victim].silent = false;
    report(victim, Presence::kLive);
    release_held();
  }
  // Once nothing is left to happen. Returns whether any rank was computing.
  bool end_computing() {
    bool any = false;
    for (Node& node : nodes_) {
      if (!std::exchange(node.computing, false) || node.dead) continue;
      any = true;
      for (const Node& other : nodes_) {
        EXPECT_FALSE(!other.dead && waits_for_return_of(other, node))
            << other.rank << " waits for " << node.rank;
      }
    }
    release_held();
    return any;
  }

  void expect_good_end() const {
    for (const Node& node : nodes_) {
      ASSERT_TRUE(node.dead || node.finalized) << "rank " << node.rank << " is stuck";
    }
    for (const auto& [call, results] : results_) {
      std::optional<std::vector<Rank>> agreed;
      for (const auto& [rank, result] : results) {
        if (nodes_[rank].dead) continue;
        ASSERT_EQ(agreed.value_or(result), result) << "survivors differ";
        agreed = result;
      }
    }
    for (const auto& [context, joined] : joined_) {
      if (std::ranges::all_of(joined, [&](Rank rank) { return nodes_[rank].dead; })) continue;
      for (const Rank rank : members_.at(context)) {
        ASSERT_TRUE(nodes_[rank].dead || joined.contains(rank)) << rank << " never joined";
      }
    }
  }

  std::size_t size() const { return nodes_.size(); }
  std::size_t replaced() const { return joined_.size(); }
  std::size_t most_replacements_kept() const {
    std::size_t most = 0;
    for (const Node& node : nodes_) most = std::max(most, node.spares.replacements_kept());
    return most;
  }

  std::map<Letter::Kind, std::size_t> sent;

 private:
  struct Node;
  struct Event {
    Rank at;
    std::function<void(Node&)> action;
    bool is_for_keeper = false;
  };
  struct Mail {
    Letter letter;
    std::vector<std::byte> ballot;
  };

  struct Node final : Host {
    Node(Job& in, Rank id) : job(in), rank(id), seen(in.everybody_.size()) {
      pool().set_members({static_cast<Member>(seen.size()), std::identity(), std::identity()});
    }

    Rank self() const override { return rank; }
    Presence presence(Rank other) const override { return seen[other]; }
    void follow(ContextId) override {
      EXPECT_FALSE(std::exchange(follows, true));
      job.events_.push_back({rank, [](Node& node) {
                               node.caught_up = true;
                               node.spares.on_news();
                             }});
    }
    void stop_following(ContextId) override { follows = caught_up = false; }
    const std::map<Rank, std::uint32_t>* versions(ContextId) const override {
      EXPECT_TRUE(follows);
      return caught_up ? &heard : nullptr;
    }
    void announce_version(ContextId, std::uint32_t version) override {
      job.tell_all([from = rank, version](Node& node) {
        node.heard[from] = std::max(node.heard[from], version);
      });
    }
    void send(Rank to, const Letter& letter, const Ballot& ballot) override {
      ++job.sent[letter.kind];
      ballot.append_to(job.links_[{rank, to}].emplace_back(Mail{letter}).ballot);
      job.events_.push_back({to, [from = rank](Node& node) { node.receive_from(from); }});
    }
    void note_series(wire::SeriesName series, bool is_open) override {
      keeper.note({series, is_open}, answer());
    }
    void leave_with_keeper(wire::SeriesName series, const Letter& letter,
                           const Ballot& ballot) override {
      std::vector<std::byte> bytes(sizeof letter);
      wire::put(bytes.data(), letter);
      ballot.append_to(bytes);
      keeper.keep({series, letter.attempt.round, wire::ResultPiece::kLast}, bytes, answer());
    }
    void ask_keeper(Rank of, wire::SeriesName series, std::uint64_t round) override {
      const auto ask = [=, asker = rank](Node& node) {
        node.keeper.ask(asker, {series, round}, node.answer());
      };
      job.events_.push_back({of, ask, true});
    }
    // Answers do not keep their order with letters.
    ResultKeeper::Send answer() {
      return [this](Rank asker, const wire::ResultPiece& head, Bytes bytes) {
        if (head.place != wire::ResultPiece::kLast) return;
        const Letter letter = wire::take<Letter>(bytes).value();
        job.events_.push_back({asker, [=, from = rank, ballot = Ballot::parse(bytes)](Node& node) {
                                 if (!node.failed(from)) node.spares.receive(from, letter, ballot);
                               }});
      };
    }
    ContextId fresh_context() override { return ++job.contexts_; }
    bool revoked(ContextId) const override { return false; }
    void revoke(const Plan&) override { ADD_FAILURE() << "a plan named a rank that had left"; }

    void receive_from(Rank from) {
      std::deque<Mail>& link = job.links_[{from, rank}];
      const Mail mail = std::move(link.front());
      link.pop_front();
      if (!failed(from)) spares.receive(from, mail.letter, Ballot::parse(mail.ballot));
    }

    Pool& pool() { return spares.pool(kPool); }
    void wait() {
      waiting = true;
      pool().wait();
    }
    // The name of a communicator says how many calls its group has left.
    void work() {
      job.events_.push_back({rank, [](Node& node) {
                               if (node.calls_left == 0) return node.rest();
                               node.replacing = true;
                               node.spares.replacement(node.comm).start(
                                   node.pool(), node.group, std::to_string(--node.calls_left));
                             }});
    }
    // Some ranks wait until the pool has closed twice, some once, and some not at all.
    void rest() {
      if (closings < (rank + 1) % 3) return wait();
      finalized = true;
      job.report(rank, Presence::kFinalized);
    }

    void follow() {
      if (replacing && !spares.replacement(comm).running()) {
        replacing = false;
        computing = job.script_.computes;
        last_call = {comm, calls_left};
        const std::optional<Plan>& plan = spares.replacement(comm).plan();
        std::vector<Rank>& result = job.results_[{comm, calls_left}][rank];
        if (plan) {
          const std::vector<Rank> before = group;
          join(*plan);
          for (std::size_t i = 0; i < before.size(); ++i)
            EXPECT_TRUE(group[i] == before[i] || job.nodes_[before[i]].dead);
          result = group;
          result.push_back(static_cast<Rank>(comm));
        }
        work();
      } else if (waiting && pool().state() != Pool::State::kWaiting) {
        waiting = false;
        computing = job.script_.computes;
        if (pool().state() == Pool::State::kTaken) {
          join(pool().plan());
        } else {
          for (const Node& other : job.nodes_) {
            EXPECT_TRUE(other.dead || other.finalized || other.waiting ||
                        other.closings > closings || &other == this)
                << "the pool closed on " << rank << " while " << other.rank << " was at work";
          }
          ++closings;
        }
        work();
      }
    }

    void join(const Plan& plan) {
      group.clear();
      for (const Ballot::Entry& entry : plan.entries) group.push_back(entry.first);
      spares.note_freed(std::exchange(comm, plan.context));
      calls_left = std::stoi(plan.name);
      EXPECT_EQ(job.members_.try_emplace(comm, group).first->second, group);
      EXPECT_EQ(std::ranges::count(group, rank), 1);
      std::set<Rank>& joined = job.joined_[comm];
      joined.insert(rank);
      const auto is_there = [&](Rank each) {
        return job.nodes_[each].dead || joined.contains(each);
      };
      if (!std::ranges::all_of(group, is_there)) return;
      for (const Rank each : group)
        job.events_.push_back(
            {each, [made = comm](Node& node) { node.spares.note_all_joined(made); }});
    }

    Job& job;
    const Rank rank;
    std::vector<Presence> seen;
    std::map<Rank, std::uint32_t> heard;  // by its machine
    bool follows = false, caught_up = false;
    Spares spares{*this};
    ResultKeeper keeper;
    bool computing = false;
    std::pair<ContextId, int> last_call;  // as in `results_`
    bool dead = false, silent = false, finalized = false, waiting = false, replacing = false;
    ContextId comm = 0;
    std::vector<Rank> group;
    int calls_left = 0;
    Rank closings = 0;
  };

  bool waits_for_return_of(const Node& node, const Node& returned) const {
    if (node.replacing) return returned.last_call == std::pair(node.comm, node.calls_left);
    if (!node.waiting) return false;
    const bool is_named = std::ranges::count(returned.group, node.rank) != 0 &&
                          joined_.contains(returned.comm) &&
                          !joined_.at(returned.comm).contains(node.rank);
    return is_named || returned.closings > node.closings;
  }

  void release_held() {
    events_.insert(events_.end(), held_.begin(), held_.end());
    held_.clear();
  }

  void tell_all(const std::function<void(Node&)>& news) {
    for (const Rank rank : everybody_) {
      events_.push_back({rank, [news](Node& node) {
                           news(node);
                           node.spares.on_news();
                         }});
    }
  }

  void report(Rank subject, Presence presence) {
    tell_all([=, this](Node& node) {
      Presence& seen = node.seen[subject];
      const Presence now =
          presence >= Presence::kFinalized || nodes_[subject].silent ? presence : Presence::kLive;
      seen = seen >= Presence::kFinalized ? std::max(seen, now) : now;
    });
  }

  const Script script_;
  std::mt19937 random_;
  std::vector<Rank> everybody_;
  std::deque<Node> nodes_;
  std::vector<Event> events_;
  std::vector<Event> held_;
  std::map<std::pair<Rank, Rank>, std::deque<Mail>> links_;
  ContextId contexts_ = 1000;
  // By communicator and call, and then by rank: the new members and context, or nothing.
  std::map<std::pair<ContextId, int>, std::map<Rank, std::vector<Rank>>> results_;
  std::map<ContextId, std::vector<Rank>> members_;
  std::map<ContextId, std::set<Rank>> joined_;
};

// Runs `fault` on every rank at every step of one schedule, and then what is left of the job.
void at_each_step(const Script& script, unsigned seed,
                  const std::function<void(Job&, Rank)>& fault) {
  for (int step = 0;; ++step) {
    for (Rank victim = 0; victim < 1U * script.groups * script.group_size + script.spares;
         ++victim) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << " step " << step << " rank " << victim);
      Job job(script, seed);
      if (!job.run(step)) return;
      fault(job, victim);
      job.run();
      job.expect_good_end();
      if (testing::Test::HasFailure()) return;
    }
  }
}

TEST(Spares, SurviveADeathAtEachStep) {
  for (unsigned seed = 0; seed < 3; ++seed)
    at_each_step({}, seed, [](Job& job, Rank victim) { job.kill(victim); });
}

TEST(Spares, NobodyWaitsForARankThatHasReturned) {
  for (unsigned seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto upto = [&](unsigned most) { return static_cast<int>(1 + random() % most); };
    Job job({1, 3 + upto(9), upto(4), upto(4) - 1, upto(2), true}, seed);
    do {
      while (job.run(upto(150))) job.kill(random() % (1 + random() % job.size()));
    } while (job.end_computing());
    job.expect_good_end();
  }
}

TEST(Spares, SurviveASilenceAtEachStep) {
  at_each_step({}, 1, [](Job& job, Rank victim) {
    job.silence(victim);
    job.run();
    job.wake(victim);
  });
  at_each_step({}, 2, [](Job& job, Rank victim) {
    job.silence(victim);
    job.run();
    job.kill(victim);
  });
}

TEST(Spares, SurviveManyDeathsAtRandom) {
  for (unsigned seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto upto = [&](unsigned most) { return static_cast<int>(1 + random() % most); };
    Job job({upto(3), 2 + upto(9), upto(6), upto(3) - 1, upto(3)}, seed);
    for (int deaths = upto(8); deaths > 0 && job.run(upto(80)); --deaths)
      job.kill(random() % (1 + random() % job.size()));
    job.run();
    job.expect_good_end();
  }
}

TEST(Spares, RivalsNeverAllFailForWantOfWhatAnotherHolds) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    Job job({.groups = 3, .group_size = 4, .spares = 3, .dead_in_each = 3, .calls = 1}, seed);
    job.run();
    job.expect_good_end();
    EXPECT_GE(job.replaced(), 1U) << seed;
  }
}

TEST(Spares, EveryGroupIsServedIfThereAreEnough) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    Job job({.groups = 4, .group_size = 4, .spares = 8, .dead_in_each = 2, .calls = 1}, seed);
    job.run();
    job.expect_good_end();
    EXPECT_EQ(job.replaced(), 4U) << seed;
  }
}

TEST(Spares, RivalsDoNotQueueAtTheSameSpares) {
  for (const int groups : {16, 64}) {
    Job job({.groups = groups, .group_size = 2, .spares = groups, .calls = 1}, 0);
    job.run();
    job.expect_good_end();
    EXPECT_EQ(job.replaced(), groups);
    EXPECT_LE(job.sent[Letter::Kind::kReserve], 6 * groups);
  }
}

TEST(Spares, AReplacementIsForgottenOnceAllHaveJoined) {
  Job job({.calls = 50}, 0);
  job.run();
  job.expect_good_end();
  EXPECT_EQ(job.replaced(), 100U);
  EXPECT_EQ(job.most_replacements_kept(), 0U);
}

}  // namespace
}  // namespace tidelock::protocol::spares
