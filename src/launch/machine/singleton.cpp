#include "launch/machine/singleton.hpp"

#include <fcntl.h>
#include <sys/prctl.h>

#include <csignal>

#include "base/descriptor_passing.hpp"
#include "engine/engine.hpp"
#include "engine/net/roll_call.hpp"
#include "launch/plan/key.hpp"
#include "launch/plan/plan.hpp"
#include "launch/system/files.hpp"
#include "launch/system/network.hpp"
#include "launch/system/process.hpp"
#include "launch/system/process_state.hpp"
#include "launch/system/processors.hpp"
#include "mpi/port/singleton.hpp"

namespace tidelock::launch {
namespace {

void send_offer(const engine::Engine& engine) {
  const std::vector<int> descriptors = engine.rank_descriptors();
  mpi::port::Offer offer{getpid(), static_cast<std::uint32_t>(descriptors.size())};
  if (descriptors.size() > std::size(offer.descriptors)) throw std::length_error("descriptors");
  std::ranges::copy(descriptors, offer.descriptors);
  std::string settings;
  for (const std::string& setting : engine.rank_environment(0)) settings += setting + '\0';

  std::array<iovec, 2> parts{{{&offer, sizeof offer}, {settings.data(), settings.size()}}};
  checked(send_descriptors(STDIN_FILENO, parts, descriptors), "sendmsg");
}

// With one rank there is nobody to tell of anything.
class SingletonSupervisor final : public engine::Supervisor {
 public:
  explicit SingletonSupervisor(pid_t rank) : rank_(rank) {}

  void start(engine::Engine& engine) override {
    send_offer(engine);
    // Whoever reads the program's output must not have to wait for this process.
    const Fd null = open_null();
    for (int fd = 0; fd <= STDERR_FILENO; ++fd) dup2(null.get(), fd);
  }
  void kill_rank(Rank /*rank*/) override { kill(rank_.pid(), SIGKILL); }
  void tick() override {
    if (const auto sight = rank_.look(); sight && sight->halt == Halt::kEnded) _exit(0);
  }

  void start_ranks() override {}
  void dismiss_ranks() override {}
  void rank_attached(Rank /*rank*/, pid_t /*pid*/) override {}
  void machine_changed(MachineId /*machine*/, protocol::MachineState /*state*/) override {}
  void machine_added(MachineId /*machine*/, std::uint64_t /*token*/) override {}
  void machine_joined(MachineId /*machine*/) override {}
  void admission_refused(std::uint64_t /*token*/, const std::string& /*why*/) override {}
  void link_stuck(MachineId /*machine*/, const std::string& /*seen*/) override {}
  void rank_failed(const protocol::RankEnd& /*end*/) override {}
  void lock_event(const protocol::LockEvent& /*event*/) override {}
  void checkpoint_event(const protocol::CheckpointEvent& /*event*/) override {}
  void admin_connected(Fd /*connection*/) override {}

 private:
  ProcessProbe rank_;
};

}  // namespace

int serve_singleton(pid_t rank, int descriptor_floor) {
  fork_group({}, [&] {
    prctl(PR_SET_NAME, "tidelock-engine");
    block_signals({SIGPIPE, SIGHUP, SIGTTOU});
    for (const int fd : open_descriptors()) {
      if (fd > STDERR_FILENO) close(fd);
    }
    occupy_descriptors_below(descriptor_floor);
    EnginePort port = bind_engine_port({Ip::loopback(), 0}, 0);
    const Plan plan{.hosts = {{.name = host_name(), .address = local_address(port.listener.get())}},
                    .machine_of = {0}};
    const Job job = plan.job();
    engine::Setup setup{
        .job = job,
        .session = engine::roll_call(port.datagrams.get(), job, 0, random_key(), 10s),
        .listener = std::move(port.listener),
        .datagrams = std::move(port.datagrams),
        .host_processes = 2,
        .rank_processors = {Processors{}}};
    SingletonSupervisor supervisor(rank);
    return engine::run(std::move(setup), supervisor).status;
  });
  return 0;
}

}  // namespace tidelock::launch
