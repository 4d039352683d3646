// The roll call and the datagram socket, on real loopback sockets with a thread for each machine.
#include "engine/net/roll_call.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>
#include <poll.h>

#include <future>

#include "engine/net/datagram_socket.hpp"
#include "engine/net/roll_call_message.hpp"

namespace tidelock::engine {
namespace {

constexpr Key kJobKey{1, 2, 3};
using Packet = std::vector<std::byte>;

bool becomes_readable(int socket, int milliseconds) {
  pollfd readable{.fd = socket, .events = POLLIN};
  return poll(&readable, 1, milliseconds) == 1;
}

Packet take_packet(int socket) {
  Packet packet(2000);
  packet.resize(becomes_readable(socket, 20'000) ? recv(socket, packet.data(), 2000, 0) : 0);
  return packet;
}

void drain(int socket) {
  while (becomes_readable(socket, 0)) take_packet(socket);
}

std::string error_of(std::future<Session> call) {
  try {
    call.get();
  } catch (const std::runtime_error& error) {
    return error.what();
  }
  return "no error";
}

#define EXPECT_MENTIONS(text, part) \
  EXPECT_PRED2([](const std::string& a, const char* b) { return a.find(b) != a.npos; }, text, part)

class RollCallTest : public testing::Test {
 protected:
  void make_job(MachineId machines) {
    for (MachineId machine = 0; machine < machines; ++machine) {
      sockets_.emplace_back(checked(socket(AF_INET, SOCK_DGRAM, 0), "socket"));
      checked(call_with(bind, fd(machine), {Ip::loopback()}), "bind");
      job_.machines.push_back({"host" + std::to_string(machine), local_address(fd(machine))});
      job_.machine_of.push_back(machine);
    }
  }

  int fd(MachineId machine) const { return sockets_[machine].get(); }

  std::future<Session> start(MachineId machine, Time limit = 60s, Key key = kJobKey) {
    return std::async(std::launch::async, roll_call, fd(machine), job_, machine, key, limit,
                      Launch{"model"});
  }

  std::vector<Session> form() {
    std::vector<std::future<Session>> calls(sockets_.size());
    for (MachineId id = 0; id < calls.size(); ++id) calls[id] = start(id);
    std::vector<Session> sessions(calls.size());
    for (MachineId id = 0; id < calls.size(); ++id) sessions[id] = calls[id].get();
    for (const Fd& socket : sockets_) drain(socket.get());
    return sessions;
  }

  DatagramSocket engine(MachineId machine, const Session& session) {
    return {Fd(dup(fd(machine))), directories_.emplace_back(job_), machine, session,
            [this] { return is_over_; }};
  }

  // Plays a running engine until the call is over.
  static void serve(DatagramSocket& socket, const std::future<Session>& call) {
    while (call.wait_for(5ms) != std::future_status::ready) {
      socket.receive([](MachineId, Bytes) { FAIL() << "a roll call reached the protocol"; });
    }
  }

  void inject(const Packet& packet, MachineId to) {
    send_to(fd(to), packet.data(), packet.size(), job_.machines[to].address);
  }

  // Sends machine 0 a call that claims to come from machine 1.
  void call_root(RollCallMessage call) {
    call.from = 1;
    call.to = 0;
    prove_and_send(fd(1), call, job_.machines[0].address, kJobKey);
  }

  RollCallMessage next_message(MachineId machine) {
    return parse_roll_call_message(take_packet(fd(machine))).value();
  }

  Job job_;
  bool is_over_ = false;
  std::deque<Directory> directories_;
  std::vector<Fd> sockets_;
};

TEST_F(RollCallTest, NobodyStartsUnlessAllHaveFoundTheRunInTheirFolder) {
  make_job(20);
  for (const MachineId stranger : {0, 3, 19}) {
    std::vector<std::future<Session>> calls;
    for (MachineId id = 0; id < 20; ++id) {
      Launch launch{.check_run = [=](const Key& run) {
        if (id == stranger || run != Key{7}) throw std::runtime_error("an old copy");
      }};
      if (id == 0) launch.run = Key{7};
      calls.push_back(std::async(std::launch::async, roll_call, fd(id), job_, id, kJobKey,
                                 stranger == 0 ? 60s : 2s, launch));
    }
    for (std::future<Session>& call : calls) {
      if (stranger == 0) {
        EXPECT_EQ(call.get().run, Key{7});
      } else {
        EXPECT_NE(error_of(std::move(call)), "no error");
      }
    }
    for (const Fd& socket : sockets_) drain(socket.get());
  }
}

TEST_F(RollCallTest, ThreeLevelsOfMachinesShareAKeyThatNoOtherRunHas) {
  make_job(40);
  const std::vector<Session> sessions = form();
  for (const Session& session : sessions) EXPECT_EQ(session.key(), sessions[0].key());
  EXPECT_NE(sessions[0].key(), kJobKey);
  EXPECT_NE(form()[0].key(), sessions[0].key());
}

TEST_F(RollCallTest, EveryMachineNamesTheOneThatIsMissing) {
  make_job(20);
  std::vector<std::future<Session>> calls;
  for (MachineId machine = 0; machine < 19; ++machine) calls.push_back(start(machine, 2s));
  for (auto& call : calls) EXPECT_MENTIONS(error_of(std::move(call)), "no answer from host19");
}

TEST_F(RollCallTest, AnotherKeyIsRefusedAndDoesNotSpoilTheJob) {
  make_job(2);
  auto root = start(0);
  EXPECT_MENTIONS(error_of(start(1, 60s, Key{9})), "host1 and host0 have different keys");
  const Session child = start(1).get();
  EXPECT_EQ(child.key(), root.get().key());
}

TEST_F(RollCallTest, DifferentJobsFailOnBothSides) {
  make_job(2);
  auto root = start(0);
  job_.machine_of.push_back(1);
  EXPECT_MENTIONS(error_of(start(1)), "were given different jobs");
  EXPECT_MENTIONS(error_of(std::move(root)), "were given different jobs");
}

TEST_F(RollCallTest, AnotherVersionIsNamed) {
  make_job(2);
  auto root = start(0);
  RollCallMessage call{.echo = next_message(1).nonce};
  set_text(call.version, "99.1");
  call_root(call);
  EXPECT_MENTIONS(error_of(std::move(root)), "host1 runs Tidelock version 99.1");
}

TEST_F(RollCallTest, ACallFromAnEarlierRunDoesNotCount) {
  make_job(2);
  auto earlier = start(0);
  RollCallMessage call = next_message(1);
  call.echo = std::exchange(call.nonce, Nonce{7});
  call.absent = 0;
  call_root(call);
  earlier.get();

  auto root = start(0, 1s);
  call_root(call);
  EXPECT_MENTIONS(error_of(std::move(root)), "no answer from host1");
}

TEST_F(RollCallTest, ARunningEngineRepeatsALostStart) {
  make_job(2);
  auto child = start(1);
  // Machine 0 has left the roll call with this child, whose start message never arrived.
  const Session session{{42}, kJobKey, {5}, {{1, next_message(0).nonce}}};
  DatagramSocket root = engine(0, session);
  serve(root, child);
  EXPECT_EQ(child.get().key(), session.key());
}

TEST_F(RollCallTest, ARestartedMachineIsTurnedAway) {
  make_job(2);
  const std::vector<Session> sessions = form();
  for (const MachineId restarted : {0, 1}) {
    DatagramSocket survivor = engine(1 - restarted, sessions[1 - restarted]);
    auto call = start(restarted);
    serve(survivor, call);
    EXPECT_MENTIONS(error_of(std::move(call)), "already running");
  }
}

TEST_F(RollCallTest, ARestartedMachineWhoseParentHasDiedIsTurnedAway) {
  make_job(3);
  DatagramSocket survivor = engine(2, form()[2]);
  auto call = start(1, 20s);
  serve(survivor, call);
  EXPECT_MENTIONS(error_of(std::move(call)), "already running");
}

TEST_F(RollCallTest, TheSameJobAgainWaitsForAnEngineThatIsEnding) {
  make_job(2);
  DatagramSocket last = engine(0, form()[0]);
  is_over_ = true;
  auto call = start(1, 500ms);
  serve(last, call);
  EXPECT_MENTIONS(error_of(std::move(call)), "no answer from host0");
}

TEST_F(RollCallTest, AnotherJobWaitsForARunningEngine) {
  make_job(2);
  DatagramSocket last = engine(0, form()[0]);
  auto call =
      std::async(std::launch::async, roll_call, fd(1), job_, 1, kJobKey, 500ms, Launch{"next"});
  serve(last, call);
  EXPECT_MENTIONS(error_of(std::move(call)), "no answer from host0");
}

TEST_F(RollCallTest, ADatagramIsAcceptedOnceAndOnlyAsItWasSent) {
  make_job(3);
  const Session session{{42}};
  DatagramSocket sender = engine(0, session);
  DatagramSocket stranger = engine(0, Session{{43}});
  const auto capture = [&](DatagramSocket& socket, MachineId to, int value) {
    socket.send(to, std::array{static_cast<std::byte>(value)});
    return take_packet(fd(to));
  };
  DatagramSocket receiver = engine(1, session);
  std::vector<int> received;
  const auto deliver = [&](const Packet& packet) {
    inject(packet, 1);
    ASSERT_TRUE(becomes_readable(fd(1), 20'000));
    receiver.receive([&](MachineId from, Bytes payload) {
      EXPECT_EQ(from, 0U);
      received.push_back(static_cast<int>(payload[0]));
    });
  };
  const Packet first = capture(sender, 1, 1);
  const Packet second = capture(sender, 1, 2);
  for (std::size_t i = 0; i < first.size(); ++i) {
    Packet altered = first;
    altered[i] ^= std::byte{2};
    deliver(altered);
    deliver({first.begin(), first.begin() + i});
  }
  deliver(capture(sender, 2, 3));
  deliver(capture(stranger, 1, 4));
  EXPECT_TRUE(received.empty());

  for (const Packet& packet : {second, first, first, second}) deliver(packet);
  for (int lost = 0; lost < 100; ++lost) capture(sender, 1, 5);
  deliver(capture(sender, 1, 6));
  deliver(first);
  EXPECT_EQ(received, (std::vector{2, 1, 6}));
}

}  // namespace
}  // namespace tidelock::engine
