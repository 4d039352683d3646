// Handshakes over loopback, with a test that plays the other engine.
#include "engine/net/connector.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "wire/record.hpp"

namespace tidelock::engine {
namespace {

class ConnectorTest : public testing::Test {
 protected:
  static Fd make_listener() {
    Fd listener(socket(AF_INET, SOCK_STREAM, 0));
    checked(call_with(bind, listener.get(), {Ip::loopback()}), "bind");
    checked(listen(listener.get(), 8), "listen");
    return listener;
  }

  Fd listen_as(MachineId machine) { return std::move(listeners[machine]); }

  // Runs the connector until the socket has something to say. Returns the bytes, or minus the
  // error.
  ssize_t await(const Fd& socket) {
    for (int turn = 0; turn < 500; ++turn) {
      std::array<std::byte, 100> bytes;
      const ssize_t count = recv(socket.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
      if (count >= 0 || errno != EAGAIN) return count >= 0 ? count : -errno;
      if (poller.wait(20ms)) poller.dispatch();
    }
    return -ETIMEDOUT;
  }

  ssize_t answer_to(Bytes greeting) {
    const Fd dialler(socket(AF_INET, SOCK_STREAM, 0));
    checked(call_with(connect, dialler.get(), job.machines[0].address), "connect");
    checked(send(dialler.get(), greeting.data(), greeting.size(), 0), "send");
    return await(dialler);
  }

  static constexpr ssize_t kGreetingBytes = sizeof(Hello) + Envelopes::kOverhead;
  Poller poller;
  std::array<Fd, 2> listeners{make_listener(), make_listener()};
  const Job job{.machines = {{.address = local_address(listeners[0].get())},
                             {.address = local_address(listeners[1].get())}}};
  const Directory directory{job};
  int established = 0;
  std::optional<Connector> connector{
      std::in_place,
      poller,
      listen_as(0),
      directory,
      0,
      Key{1},
      Connector::Handlers{[this](Fd, MachineId, const Hello&) { ++established; }, {}}};
};

TEST_F(ConnectorTest, AcceptsAGreetingOnceAndOnlyUnderItsKey) {
  const Hello hello{.dialler = 1};
  Envelopes genuine(Key{1}, "connection", 1);
  EXPECT_EQ(answer_to(Envelopes(Key{2}, "connection", 1).wrap(0, wire::bytes_of(hello))),
            -ECONNRESET);
  EXPECT_EQ(answer_to(Envelopes(Key{1}, "datagram", 1).wrap(0, wire::bytes_of(hello))),
            -ECONNRESET);
  const Hello answer{.dialler = 0};
  EXPECT_EQ(answer_to(genuine.wrap(0, wire::bytes_of(answer))), -ECONNRESET);
  const Bytes greeting = genuine.wrap(0, wire::bytes_of(hello));
  EXPECT_EQ(answer_to(greeting), kGreetingBytes);
  EXPECT_EQ(answer_to(greeting), -ECONNRESET);
  EXPECT_EQ(established, 1);
}

// The other end uses the connection once it has answered, and would take a close for a crash.
TEST_F(ConnectorTest, ResetsAHandshakeThatLacksOnlyItsAnswer) {
  const Fd listener = listen_as(1);
  connector->dial({1, 0}, 1);
  const Fd accepted(accept(listener.get(), nullptr, nullptr));
  ASSERT_EQ(await(accepted), kGreetingBytes);
  EXPECT_NE(connector->greeting({1, 0}), nullptr);
  connector.reset();
  EXPECT_EQ(await(accepted), -ECONNRESET);
}

TEST_F(ConnectorTest, ResetsEveryKindOfDialToAMachineThatIsDropped) {
  const Fd listener = listen_as(1);
  std::vector<Fd> accepted;
  for (const std::uint32_t index : {0U, Hello::kTrial, Hello::kLifeline}) {
    connector->dial({1, index}, 1);
    ASSERT_GT(await(accepted.emplace_back(accept(listener.get(), nullptr, nullptr))), 0);
  }
  connector->abandon_dials(0);
  EXPECT_TRUE(connector->is_dialling({1, 0}));
  connector->abandon_dials(1);
  for (const Fd& each : accepted) {
    ssize_t last = 1;
    while (last > 0) last = await(each);
    EXPECT_EQ(last, -ECONNRESET);
  }
}

}  // namespace
}  // namespace tidelock::engine
