// Real post offices and the engine's real reader of copies, on a network that loses, repeats and
// reorders datagrams.
#include "protocol/postcard/post_office.hpp"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "protocol/timing.hpp"

namespace tidelock::protocol::postcard {
namespace {

using Packet = std::vector<std::byte>;

constexpr std::uint64_t kWindow = 128 << 10;

// What a message holds follows from who sends it to whom, and from its number.
Packet message(Rank from, Rank to, std::uint64_t number, std::size_t bytes) {
  Packet data(bytes);
  for (std::size_t i = 0; i < bytes; i += 1 + i / 16) {
    data[i] = static_cast<std::byte>((number * 131 + from * 17ULL + to * 5ULL + i) % 251);
  }
  return data;
}

struct World;

// A rank on a machine of its own, and its engine.
struct Node final : PostOffice::Host {
  Node(World& its_world, Rank id, std::size_t ranks)
      : world(its_world),
        rank(id),
        office(id, ranks, *queue, *this),
        lengths(ranks),
        received(ranks),
        links(ranks) {}

  MachineId machine_of(Rank other) const override { return other; }
  bool is_heeded(Rank other) const override { return other != shunned; }
  Time lease_clock() const override { return clock; }
  std::optional<Address> open() override {
    if (!can_open) return std::nullopt;
    return Address{{rank + 7777ULL, 99}, 0, rank, kWindow};
  }
  std::size_t datagram_bytes(const Address& to) override;
  PostOffice::Outcome send(const Address& to, std::span<const Bytes> parts,
                           std::size_t each) override;
  std::byte* begin_record(const wire::Header& header) override {
    Packet& record = outbox.emplace_back(wire::record_bytes(header.body_bytes));
    return wire::start_record(record.data(), header);
  }
  void end_record(bool urgent) override { called |= urgent; }
  void deliver(Rank source, Bytes data) override;

  void write(Rank to, std::size_t bytes) {
    lengths[to].push_back(bytes);
    std::ranges::copy(message(rank, to, lengths[to].size(), bytes), office.begin(to, bytes));
    office.end();
  }
  void read_datagram(std::size_t index) {
    const Packet datagram = std::move(socket[index]);
    socket.erase(socket.begin() + static_cast<std::ptrdiff_t>(index));
    office.on_datagrams(datagram);
  }
  void read_socket() {
    while (!socket.empty()) read_datagram(0);
  }
  void read_link(Rank from) {
    const Packet packet = std::move(links[from].front());
    links[from].pop_front();
    Bytes rest = packet;
    const wire::Record record = wire::take_record(rest);
    if (office.follows_postcards(record)) read_socket();
    office.on_record(record);
  }
  void run_engine();
  void tick() {
    copies.tick();
    run_engine();
  }

  World& world;
  Rank rank;
  std::unique_ptr<wire::Queue> queue = std::make_unique<wire::Queue>();
  PostOffice office;
  CopyReader copies{*queue};

  Time clock{};
  std::optional<Rank> shunned;
  bool can_open = true;
  bool answers = false;  // some messages, from within their delivery
  bool dead = false;
  bool called = false;

  std::vector<std::vector<std::size_t>> lengths;  // of all its messages, by receiver
  std::vector<std::uint64_t> received;            // by sender
  std::deque<Packet> outbox;
  std::deque<Packet> socket;
  std::vector<std::deque<Packet>> links;  // to it, by sender
};

struct World {
  explicit World(std::size_t ranks, std::uint64_t seed = 1) : random(seed) {
    while (nodes.size() < ranks) nodes.emplace_back(*this, static_cast<Rank>(nodes.size()), ranks);
  }

  std::size_t below(std::size_t limit) { return random() % limit; }
  bool chance(double odds) { return std::bernoulli_distribution(odds)(random); }

  // Everything that needs no tick.
  void settle() {
    for (bool busy = true; std::exchange(busy, false);) {
      for (Node& node : nodes) {
        busy |= node.called || (!node.dead && !node.socket.empty());
        if (node.called) node.run_engine();
        if (node.dead) continue;
        node.read_socket();
        for (Rank from = 0; from < nodes.size(); ++from) {
          for (; !node.links[from].empty(); busy = true) node.read_link(from);
        }
      }
    }
  }
  void tick_twice() {
    for (int i = 0; i < 2; ++i) std::ranges::for_each(nodes, &Node::tick);
    settle();
  }
  void pass(Rank from, Rank to, std::size_t bytes = 8) {
    nodes[from].write(to, bytes);
    nodes[from].office.end_burst();
    settle();
  }
  void play(int rounds, std::size_t bytes = 8) {
    for (int round = 0; round < 2 * rounds; ++round) pass(round % 2, 1 - round % 2, bytes);
  }
  void warm_up() {
    play(PostOffice::kFirstInvitation + 1);
    records = datagrams = 0;
  }
  bool has_all_arrived() const {
    return std::ranges::all_of(nodes, [&](const Node& from) {
      return std::ranges::all_of(nodes, [&](const Node& to) {
        return to.dead || to.received[from.rank] == from.lengths[to.rank].size();
      });
    });
  }

  std::mt19937_64 random;
  std::deque<Node> nodes;
  double loss = 0;
  double repeats = 0;
  double refusals = 0;
  std::size_t mtu = 65'535;
  bool cuts = true;
  double joins = 1;  // the datagrams of one call
  std::uint64_t records = 0;
  std::uint64_t datagrams = 0;
};

std::size_t Node::datagram_bytes(const Address& /*to*/) { return world.mtu; }

PostOffice::Outcome Node::send(const Address& to, std::span<const Bytes> parts, std::size_t each) {
  Packet all;
  for (const Bytes part : parts) all.insert(all.end(), part.begin(), part.end());
  EXPECT_LE(all.size(), std::min(kMostBytesAtOnce, kMostPieces * each));
  if (std::min(all.size(), world.cuts ? each : all.size()) > world.mtu) {
    return PostOffice::Outcome::kTooLong;
  }
  if (world.chance(world.refusals)) return PostOffice::Outcome::kRefused;
  ++world.datagrams;
  const std::size_t step = world.chance(world.joins) ? all.size() : each;
  for (std::size_t start = 0; start < all.size(); start += step) {
    const Bytes datagram = Bytes(all).subspan(start, std::min(step, all.size() - start));
    std::deque<Packet>& far_socket = world.nodes[to.port].socket;
    if (!world.chance(world.loss)) far_socket.emplace_back(datagram.begin(), datagram.end());
    if (world.chance(world.repeats)) far_socket.emplace_back(datagram.begin(), datagram.end());
  }
  return PostOffice::Outcome::kSent;
}

void Node::deliver(Rank source, Bytes data) {
  const std::vector<std::size_t>& sent = world.nodes[source].lengths[rank];
  const std::uint64_t number = ++received[source];
  ASSERT_LE(number, sent.size());
  ASSERT_TRUE(std::ranges::equal(data, message(source, rank, number, sent[number - 1])));
  if (answers && world.chance(0.2)) write(source, world.below(100));
}

void Node::run_engine() {
  const auto carry = [&](const wire::Record& record) {
    Packet& packet = world.nodes[record.header.destination].links[rank].emplace_back(
        wire::record_bytes(record.header.body_bytes));
    std::ranges::copy(record.body, wire::start_record(packet.data(), record.header));
    ++world.records;
  };
  called = false;
  for (wire::Record copy; (copy = copies.front()); copies.pop(copy)) carry(copy);
  for (; !outbox.empty(); outbox.pop_front()) {
    Bytes rest = outbox.front();
    carry(wire::take_record(rest));
  }
}

void take_random_step(World& world) {
  Node& node = world.nodes[world.below(world.nodes.size())];
  const auto other =
      static_cast<Rank>((node.rank + 1 + world.below(world.nodes.size() - 1)) % world.nodes.size());
  if (world.chance(0.005)) node.tick();
  if (node.called && world.chance(0.5)) node.run_engine();
  if (node.dead) return;
  if (world.chance(0.3))
    node.write(other, world.below(world.chance(0.05) ? 66'000 : world.chance(0.2) ? 4'000 : 200));
  if (world.chance(0.5)) node.office.end_burst();
  if (world.chance(0.01)) node.office.pay_debts();
  if (world.chance(0.001)) node.office.prefer_letters();
  if (world.chance(0.001)) node.shunned = node.shunned ? std::nullopt : std::optional(other);
  if (!node.socket.empty() && world.chance(0.7))
    node.read_datagram(world.chance(0.98) ? 0 : world.below(node.socket.size()));
  if (!node.links[other].empty() && world.chance(0.8)) node.read_link(other);
}

TEST(PostOffice, DeliversEachMessageOnceAndInOrderWhateverBecomesOfDatagrams) {
  std::uint64_t datagrams = 0;
  for (std::uint64_t seed = 0; seed < 120 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    World world(2 + seed % 4, seed);
    world.loss = std::array{0.0, 0.002, 0.05, 0.5}[world.below(4)];
    world.repeats = std::array{0.0, 0.3}[world.below(2)];
    world.refusals = std::array{0.0, 0.05}[world.below(2)];
    world.mtu = std::array<std::size_t, 3>{600, 1500, 65'535}[world.below(3)];
    world.cuts = world.chance(0.8);
    world.joins = std::array{0.5, 1.0}[world.below(2)];
    for (Node& node : world.nodes) node.answers = world.chance(0.5);
    world.nodes[1].can_open = world.chance(0.9);
    const std::size_t death = world.below(12'000);
    for (std::size_t step = 0; step < 6'000; ++step) {
      take_random_step(world);
      if (step == death / 2) world.mtu = std::max<std::size_t>(world.mtu / 2, 600);
      if (step != death) continue;
      world.nodes[0].dead = true;
      world.nodes[0].copies.make_all_due();
      world.nodes[0].run_engine();
      world.nodes[0].queue->published = 0;
    }
    for (Node& node : world.nodes) node.answers = false;
    world.tick_twice();
    EXPECT_TRUE(world.has_all_arrived());
    datagrams += world.datagrams;
  }
  EXPECT_GT(datagrams, 30'000U);
}

TEST(PostOffice, RanksThatTalkOftenNeedNoEngine) {
  World world(2);
  world.warm_up();
  for (int tick = 0; tick < 50; ++tick) {
    world.play(20, 30'000);
    std::ranges::for_each(world.nodes, &Node::tick);
  }
  EXPECT_TRUE(world.has_all_arrived());
  EXPECT_EQ(world.datagrams, 2000U);
  EXPECT_EQ(world.records, 0U);
}

TEST(PostOffice, ReceiptsKeepOneWayTrafficOffTheEngine) {
  World world(2);
  world.warm_up();
  for (int i = 0; i < 10'000; ++i) world.pass(0, 1);
  EXPECT_TRUE(world.has_all_arrived());
  EXPECT_LT(world.datagrams, 10'200U);
  EXPECT_EQ(world.records, 0U);
}

TEST(PostOffice, OnlyUnacknowledgedCopiesAreSent) {
  World world(3);
  for (int i = 0; i < 20; ++i) world.pass(0, 2);
  world.warm_up();
  for (int i = 0; i < 2; ++i) world.nodes[2].office.pay_debts();
  world.pass(0, 2);
  world.play(50);
  for (int i = 0; i < 2; ++i) world.nodes[0].office.pay_debts();
  world.settle();
  world.tick_twice();
  EXPECT_EQ(world.records, 1U);
}

TEST(PostOffice, OneWayTrafficRecoversFromALostReceipt) {
  World world(2);
  world.warm_up();
  for (int i = 0; i < 200; ++i) {
    world.nodes[0].write(1, 8);
    world.nodes[0].office.end_burst();
    world.nodes[1].read_socket();
    world.nodes[0].socket.clear();
  }
  for (int i = 0; i < 1'500; ++i) world.pass(0, 1);
  world.records = 0;
  for (int i = 0; i < 1'000; ++i) world.pass(0, 1);
  EXPECT_EQ(world.records, 0U);
}

TEST(PostOffice, ABlockedPathDelaysNoMessage) {
  World world(2);
  world.loss = 1;
  for (int round = 0; round < 10'000; ++round) {
    world.play(1);
    ASSERT_TRUE(world.has_all_arrived());
  }
  EXPECT_LE(world.datagrams, 8U);
}

TEST(PostOffice, ASystemThatCannotCutDatagramsSendsOnlyShortPostcards) {
  World world(2);
  world.cuts = false;
  world.mtu = 1500;
  world.warm_up();
  world.play(10, 2000);
  EXPECT_EQ(world.records, 20U);
  world.play(20, 1000);
  world.records = 0;
  world.play(20, 1000);
  EXPECT_EQ(world.records, 0U);
  EXPECT_TRUE(world.has_all_arrived());
}

TEST(PostOffice, NeverJoinsThePiecesOfDifferentPostcards) {
  World world(2);
  world.mtu = 1500;
  world.joins = 0;
  world.warm_up();
  for (int i = 0; i < 2; ++i) world.nodes[0].write(1, 2000);
  std::deque<Packet>& socket = world.nodes[1].socket;
  ASSERT_EQ(socket.size(), 4U);
  socket.erase(socket.begin() + 1, socket.begin() + 3);
  world.settle();
  EXPECT_EQ(world.nodes[1].received[0], world.nodes[0].lengths[1].size() - 2);
  world.tick_twice();
  EXPECT_TRUE(world.has_all_arrived());
}

TEST(PostOffice, ALossyPathDelaysEverFewerMessages) {
  World world(2);
  world.loss = 0.01;
  int delays = 0;
  for (int round = 0; round < 50'000; ++round) {
    world.play(1);
    if (world.has_all_arrived()) continue;
    ++delays;
    world.tick_twice();
  }
  EXPECT_TRUE(world.has_all_arrived());
  EXPECT_GT(delays, 0);
  EXPECT_LE(delays, 10);
}

TEST(PostOffice, LongBurstsShareTheEnginesPackets) {
  World world(2);
  world.warm_up();
  for (int burst = 0; burst < 10; ++burst) {
    for (int i = 0; i < 20; ++i) world.nodes[0].write(1, 8);
    world.nodes[0].office.end_burst();
    world.settle();
  }
  EXPECT_TRUE(world.has_all_arrived());
  EXPECT_EQ(world.datagrams, std::uint64_t{PostOffice::kMostFollowers + 1});
}

TEST(PostOffice, ASilentReceiverGetsOneWindowAndHoldsUpNoOther) {
  World world(3);
  for (int i = 0; i < 20; ++i) world.pass(0, 2);
  world.warm_up();
  world.nodes[2].dead = true;
  for (int i = 0; i < 100; ++i) {
    world.pass(0, 2, 10'000);
    world.datagrams = 0;
    world.play(10, 20'000);
    ASSERT_EQ(world.datagrams, 20U);
  }
  EXPECT_EQ(world.nodes[2].socket.size(), kWindow / cost_of(10'000));
  world.nodes[2].socket.clear();
  world.nodes[2].dead = false;
  world.tick_twice();
  EXPECT_TRUE(world.has_all_arrived());
}

TEST(PostOffice, ACrowdGetsFewPlacesWhichGoToThoseWhoUseThem) {
  constexpr Rank kSenders = 2 * PostOffice::kMostGuests;
  World world(kSenders + 1);
  const auto all_send = [&](Rank first, int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (Rank from = first; from <= kSenders; ++from) {
        world.nodes[from].write(0, 8);
        world.nodes[from].office.end_burst();
      }
      world.records = 0;
      world.settle();
    }
  };
  all_send(1, 20);
  EXPECT_EQ(world.records, kSenders - PostOffice::kMostGuests);
  all_send(PostOffice::kMostGuests + 1, 160);
  EXPECT_EQ(world.records, 0U);
  EXPECT_TRUE(world.has_all_arrived());
}

// Returns a postcard from rank 0 that rank 1 has not seen.
Packet intercept(World& world) {
  world.warm_up();
  world.nodes[0].write(1, 8);
  Packet postcard = std::move(world.nodes[1].socket.at(0));
  world.nodes[1].socket.clear();
  return postcard;
}

TEST(PostOffice, RefusesAnyOtherTokenAndAnyPartOfAPostcard) {
  World world(2);
  const Packet postcard = intercept(world);
  for (std::size_t bit = 0; bit < 8 * sizeof(Token); ++bit) {
    Packet forged = postcard;
    forged[bit / 8] ^= std::byte{1} << bit % 8;
    world.nodes[1].office.on_datagrams(forged);
  }
  for (std::size_t size = 0; size < postcard.size(); ++size) {
    world.nodes[1].office.on_datagrams(Bytes(postcard).first(size));
  }
  EXPECT_FALSE(world.has_all_arrived());
  world.nodes[1].office.on_datagrams(postcard);
  EXPECT_TRUE(world.has_all_arrived());
}

TEST(PostOffice, RefusesASenderThatTheEngineWouldRefuse) {
  World world(2);
  const Packet postcard = intercept(world);
  world.nodes[1].shunned = 0;
  world.nodes[1].office.on_datagrams(postcard);
  EXPECT_FALSE(world.has_all_arrived());
}

TEST(PostOffice, RefusesAPostcardThatWouldFindAnAbandonedLeaseRunning) {
  World world(2);
  world.warm_up();
  world.nodes[0].clock = timing::kPromise - timing::kLease;
  world.pass(0, 1);
  EXPECT_FALSE(world.has_all_arrived());
  world.tick_twice();
  EXPECT_TRUE(world.has_all_arrived());
}

TEST(CopyReader, SurvivesNonsense) {
  std::mt19937_64 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  const auto queue = std::make_unique<wire::Queue>();
  for (int round = 0; round < 10'000; ++round) {
    CopyReader reader(*queue);
    const std::uint64_t start = random() >> random() % 64 & ~std::uint64_t{round % 8 != 0 ? 7U : 0};
    queue->consumed = start;
    queue->published = start + (random() >> (40 + random() % 24));
    const wire::Header header{static_cast<std::uint32_t>(random() >> (44 + random() % 20)),
                              static_cast<wire::Kind>(random() % 3)};
    std::memcpy(queue->at(start), &header, sizeof header);
    reader.make_all_due();
    for (wire::Record copy; (copy = reader.front()); reader.pop(copy)) {
      ASSERT_EQ(copy.header.kind, wire::Kind::kMessage);
      ASSERT_LE(copy.body.size(), wire::kMaxBodyBytes);
    }
  }
}

}  // namespace
}  // namespace tidelock::protocol::postcard
