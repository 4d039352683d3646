// What news costs, in whole machines that are joined in memory. Time passes only when a test says.
#include <gtest/gtest.h>

#include <csignal>

#include "harness/memory_outbox.hpp"
#include "protocol/machine.hpp"

namespace tidelock::protocol {
namespace {

using wire::Kind;
using wire::Revocation;

constexpr Rank kRanksEach = 16;
constexpr Rank kGroup = 4;  // ranks, on as many machines

class Cluster {
 public:
  struct Process {
    harness::MemoryOutbox outbox;
    Buffer inbox;
  };

  struct Node final : Machine::Host, Transport {
    struct Window : Memory {
      Window() : Memory(nullptr) {}
    };

    Node(Cluster& in, MachineId self) : cluster(in), id(self) {}

    Outbox& outbox(Rank rank) override { return cluster.ranks[rank].outbox; }
    std::byte* deliver(Rank rank, std::size_t bytes) override {
      return cluster.ranks[rank].inbox.extend(bytes);
    }
    void send_datagram(MachineId to, Bytes payload) override {
      cluster.send(id, to, false, payload);
    }
    std::size_t send(LinkId link, std::span<const Bytes> frames) override {
      for (const Bytes frame : frames) cluster.send(id, link.peer, true, frame);
      return frames.size();
    }
    std::unique_ptr<Memory> open_memory(Rank, const wire::Expose&) override {
      return std::make_unique<Window>();
    }
    Time read_clock() const override { return cluster.now_; }
    void publish(Rank) override {}
    void chores_waiting() override {}
    void errands_waiting() override {}
    void rank_attached(Rank, std::int64_t) override {}
    void machine_changed(MachineId, MachineState) override {}
    void rank_failed(const RankEnd&) override {}
    void lock_event(const LockEvent&) override {}
    void dismiss_ranks() override {}
    void job_ended(const Verdict& verdict) override { ADD_FAILURE() << verdict.reason; }

    Cluster& cluster;
    const MachineId id;
    Directory directory{cluster.job_};
    Machine machine{directory, id, 1, *this, *this};
  };

  explicit Cluster(MachineId machines) : ranks(std::size_t{machines} * kRanksEach) {
    job_.machines.resize(machines);
    for (Rank rank = 0; rank < ranks.size(); ++rank) job_.machine_of.push_back(rank / kRanksEach);
    for (MachineId id = 0; id < machines; ++id) nodes.emplace_back(*this, id);
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      post(rank, wire::Attach{});
      post(rank, wire::Note{wire::Milestone::kTolerant});
      post(rank, wire::Note{wire::Milestone::kWindowHandler});
    }
    run(1s);
  }

  template <class Body>
  void post(Rank rank, const Body& body, Bytes tail = {}) {
    ranks[rank].outbox.post(wire::header_for<Body>(rank, rank, tail.size()), wire::bytes_of(body),
                            tail);
    Machine& machine = nodes[rank / kRanksEach].machine;
    machine.data().outboxes().drain(machine.turn(), rank, DataPath::Reach::kEverything);
  }

  // The rank's group has one context for each `serial`.
  static Revocation group_of(Rank rank, ContextId serial) {
    const Rank first = rank - rank % (kGroup * kRanksEach) + rank % kRanksEach;
    const ContextId context = wire::ids_of(first).first + serial;
    return {{context, context}, {{first, first + (kGroup - 1) * kRanksEach, kRanksEach}}};
  }

  void make_windows(ContextId serial) {
    for (Rank rank = 0; rank < ranks.size(); ++rank) {
      post(rank, wire::Expose{.window = group_of(rank, serial).head.context});
      ranks[rank].inbox.clear();
    }
  }

  void revoke(Rank rank, ContextId serial) {
    const Revocation whole = group_of(rank, serial);
    post(rank, wire::AnnounceRevocation{whole.head}, std::as_bytes(std::span(whole.members)));
  }

  // Takes no time.
  void deliver() {
    packets_.insert(packets_.begin(), held_.begin(), held_.end());
    held_.clear();
    for (Node& node : nodes) node.machine.settle();
    for (; !packets_.empty(); packets_.pop_front()) {
      const auto& [from, to, is_frame, payload] = packets_.front();
      if (stopped.contains(from) || stopped.contains(to)) {
        if (is_frame) held_.push_back(packets_.front());
        continue;
      }
      Machine& machine = nodes[to].machine;
      is_frame ? machine.data().input().receive(machine.turn(), {from, 0}, payload)
               : machine.datagram(from, payload);
      machine.settle();
    }
  }

  void run(Time duration) {
    deliver();
    for (const Time end = now_ + duration; now_ < end; deliver()) {
      now_ += timing::kTick;
      for (Node& node : nodes) {
        if (stopped.contains(node.id)) continue;
        node.machine.beat();
        node.machine.tick();
      }
    }
  }

  // Of one kind, or of all.
  int records(Rank rank, std::optional<Kind> kind = std::nullopt) const {
    int count = 0;
    for (Bytes rest = ranks[rank].inbox.view(); const auto record = wire::take_record(rest);)
      count += record.header.kind == kind.value_or(record.header.kind) ? 1 : 0;
    return count;
  }

  std::size_t kept(MachineId id) {
    Machine& machine = nodes[id].machine;
    return machine.ask_membership(std::mem_fn(&Membership::news_kept)) +
           machine.data().ends().kept();
  }

 private:
  void send(MachineId from, MachineId to, bool is_frame, Bytes payload) {
    bytes += payload.size();
    packets_.push_back({from, to, is_frame, {payload.begin(), payload.end()}});
  }

  Job job_;
  Time now_ = 100s;
  std::deque<std::tuple<MachineId, MachineId, bool, std::vector<std::byte>>> packets_;
  decltype(packets_) held_;  // datagrams are lost instead

 public:
  std::deque<Process> ranks;
  std::deque<Node> nodes;
  std::set<MachineId> stopped;
  std::size_t bytes = 0;
};

std::size_t bytes_when_all_revoke(MachineId machines) {
  Cluster cluster(machines);
  cluster.make_windows(0);
  cluster.bytes = 0;
  for (Rank rank = 0; rank < cluster.ranks.size(); ++rank) cluster.revoke(rank, 0);
  cluster.deliver();
  for (Rank rank = 0; rank < cluster.ranks.size(); ++rank) {
    EXPECT_EQ(cluster.records(rank, Kind::kRevokeContext), 1);
    EXPECT_EQ(cluster.records(rank, Kind::kAnnounceRevocation), 1);
  }
  EXPECT_EQ(cluster.kept(0), 0U);
  return cluster.bytes;
}

TEST(News, AllGroupsRevokingCostsBytesInProportionToRanks) {
  EXPECT_EQ(bytes_when_all_revoke(64), 4 * bytes_when_all_revoke(16));
}

TEST(News, AWindowsRevocationIsToldOnlyOnceAllHaveFencedOrAnEndIsLogged) {
  Cluster cluster(12);
  cluster.make_windows(0);
  cluster.stopped = {3};
  cluster.revoke(0, 0);
  cluster.run(timing::kRevocationWait / 2);
  EXPECT_EQ(cluster.records(0) + cluster.records(kRanksEach), 0);
  cluster.run(timing::kRevocationWait);
  EXPECT_EQ(cluster.records(0, Kind::kAnnounceRevocation), 1);
  for (const MachineId id : {0, 1, 2})
    EXPECT_EQ(cluster.nodes[id].machine.data().ends().kept(), 1U);
  cluster.stopped = {};
  cluster.run(1s);
  for (Rank rank = 1; rank < cluster.ranks.size(); ++rank)
    EXPECT_EQ(cluster.records(rank), Cluster::group_of(0, 0).names(rank) ? 1 : 0) << rank;
}

TEST(News, ARevocationOutlivesTheMachineThatLedIt) {
  Cluster cluster(12);
  cluster.make_windows(0);
  cluster.stopped = {3};
  cluster.revoke(0, 0);
  cluster.revoke(0, 1);  // no window's
  cluster.deliver();
  cluster.stopped = {0};
  cluster.run(1s);
  for (const Rank member : {1, 2, 3})
    EXPECT_EQ(cluster.records(member * kRanksEach, Kind::kRevokeContext), 2);
}

TEST(News, AMachinesLossIsAFewRecordsForAnUninvolvedRank) {
  for (const MachineId machines : {8, 32}) {
    Cluster cluster(machines);
    cluster.make_windows(0);
    cluster.stopped = {3};
    cluster.run(40s);
    ASSERT_EQ(cluster.nodes[0].machine.state(3), MachineState::kExpelled);
    for (Rank rank = 0; rank < 3 * kRanksEach; ++rank) {
      cluster.revoke(rank, 0);
      cluster.revoke(rank, 1);
      cluster.post(rank, wire::RankNews{.topic = wire::kFirstUniqueId, .version = 1});
    }
    cluster.run(1s);
    for (Rank rank = kGroup * kRanksEach; rank < cluster.ranks.size(); ++rank) {
      EXPECT_EQ(cluster.records(rank, Kind::kFates), 1);
      EXPECT_LE(cluster.records(rank), 5);
    }
  }
}

// Windows are revoked while m3 has a short pause, so that the gossip and Ends must carry that.
void revoke_by_gossip(Cluster& cluster, ContextId serial) {
  cluster.make_windows(serial);
  cluster.stopped = {3};
  for (Rank rank = 0; rank < kRanksEach; ++rank) cluster.revoke(rank, serial);
  cluster.run(2 * timing::kRevocationWait);
}

TEST(News, WhatEveryMachineHasIsDropped) {
  Cluster cluster(12);
  std::vector<std::size_t> kept;
  for (ContextId serial = 0; serial < 80; ++serial) {
    revoke_by_gossip(cluster, serial);
    cluster.stopped = {};
    cluster.run(1s);
    EXPECT_EQ(cluster.records(3 * kRanksEach, Kind::kRevokeContext), 1);
    kept.push_back(cluster.kept(0) + cluster.kept(11));
  }
  EXPECT_GT(kept[19], 0U);
  EXPECT_LE(kept[79], kept[19] * 3 / 2);
  cluster.run(20s);
  for (MachineId id = 0; id < 12; ++id) EXPECT_LT(cluster.kept(id), kRanksEach) << id;
}

TEST(News, NothingIsDroppedWhileAMachineLacksIt) {
  Cluster cluster(12);
  revoke_by_gossip(cluster, 0);
  cluster.stopped = {0, 1, 2, 3};
  cluster.run(20s);
  cluster.stopped = {0, 1, 2};
  cluster.run(5s);
  EXPECT_EQ(cluster.records(3 * kRanksEach, Kind::kRevokeContext), 1);
}

TEST(News, LinksStopCarryingOldDeaths) {
  Cluster cluster(12);
  for (Rank rank = 0; rank < cluster.ranks.size(); rank += 2)
    cluster.nodes[rank / kRanksEach].machine.rank_ended(rank, SIGKILL);
  cluster.run(200ms);
  EXPECT_EQ(cluster.nodes[5].machine.data().ends().kept(), cluster.ranks.size() / 2);
  cluster.run(20s);
  EXPECT_EQ(cluster.nodes[5].machine.data().ends().kept(), 0U);
  EXPECT_TRUE(cluster.nodes[5].machine.data().ends().is_fenced(0));
}

TEST(News, OnlyTheLatestVersionIsKept) {
  Cluster cluster(4);
  for (std::uint32_t version = 1; version <= 100; ++version) {
    cluster.post(0, wire::RankNews{.topic = wire::kFirstUniqueId, .version = version});
    cluster.run(timing::kTick);
  }
  EXPECT_EQ(cluster.kept(3), 1U);
}

TEST(News, ARevocationNamesEachOfItsMembers) {
  for (const Rank size : {1, 2, 16, 128, 129, 500}) {
    std::vector<Rank> members;
    for (Rank each = size; each-- > 0;) members.push_back(each * each);
    const auto whole = Revocation::decode(Revocation::among({1, 1}, members).encode()).value();
    for (const Rank member : members) EXPECT_TRUE(whole.names(member));
    EXPECT_EQ(whole.names(5), size > 2 * Revocation::kMostRuns);
    EXPECT_FALSE(whole.names(size * size));
  }
}

}  // namespace
}  // namespace tidelock::protocol
