// What an engine that leaves does to a handshake, over loopback.
#include "engine/net/connector.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

namespace tidelock::engine {
namespace {

// A dialler uses the connection once it has sent its proof, which may still be on its way.
TEST(Connector, ResetsAHandshakeThatLacksOnlyItsProof) {
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* name = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  Fd listener(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(bind(listener.get(), name, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), name, &size), 0);

  const Key key{};
  const Hello hello = make_hello(key, Use::kStream, 1, 0, 1);
  const Fd dialler(socket(AF_INET, SOCK_STREAM, 0));
  ASSERT_EQ(connect(dialler.get(), name, size), 0);
  ASSERT_EQ(send(dialler.get(), &hello, sizeof hello, 0), ssize_t{sizeof hello});
  Challenge challenge;
  {
    Poller poller;
    const Job job{.machines = {{}, {}}};
    Connector connector(poller, std::move(listener), job, 0, key, {});
    for (int turn = 0; recv(dialler.get(), &challenge, sizeof challenge, MSG_DONTWAIT) < 0;
         ++turn) {
      ASSERT_LT(turn, 500);
      if (poller.wait(20ms)) poller.dispatch();
    }
    ASSERT_TRUE(genuine(key, hello, challenge));
  }
  EXPECT_EQ(recv(dialler.get(), &challenge, 1, 0), -1);
  EXPECT_EQ(errno, ECONNRESET);
}

}  // namespace
}  // namespace tidelock::engine
