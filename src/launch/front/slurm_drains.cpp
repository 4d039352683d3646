#include "launch/front/slurm_drains.hpp"

#include <sys/epoll.h>

#include "base/format.hpp"
#include "launch/system/files.hpp"
#include "launch/system/process.hpp"

namespace tidelock::launch {
namespace {

constexpr Time kFirstAskAfter = 2s;
constexpr Time kAskEvery = 10s;

}  // namespace

SlurmDrains::~SlurmDrains() {
  if (pipe_) poller_.forget(pipe_.get());
}

void SlurmDrains::tick(Time now) {
  if (!ask_at_) ask_at_ = now + kFirstAskAfter;
  if (now < *ask_at_ || pipe_ || plan_.self.value_or(0) != 0) return;
  ask_at_ = now + kAskEvery;
  for (const auto& [machine, order] : std::exchange(orders_, {})) {
    if (order.answered() > 0 && !drained_.insert(machine).second) drained_.erase(machine);
  }
  try {
    ask_slurm();
  } catch (const std::system_error&) {
    return;  // a lack of processes or descriptors must not end the job
  }
}

void SlurmDrains::ask_slurm() {
  Strings nodes;
  for (const Host& host : plan_.hosts) {
    if (!host.slurm.node.empty()) nodes.push_back(host.slurm.node);
  }
  if (nodes.empty()) return;
  Pipe pipe = make_pipe();
  const Fd null = open_null();
  spawn({"sinfo", "-ahN", "-o", "%N %T", "-n", formatted("{}", fmt::join(nodes, ","))}, null.get(),
        pipe.write.get(), null.get());
  set_nonblocking(pipe.read.get());
  poller_.watch(pipe.read.get(), EPOLLIN, [this](std::uint32_t) { read_answer(); });
  pipe_ = std::move(pipe.read);
}

void SlurmDrains::read_answer() {
  std::array<char, 4096> piece{};
  const ssize_t count = read(pipe_.get(), piece.data(), piece.size());
  if (count > 0) answer_.append(piece.data(), count);
  if (count != 0) return;
  poller_.forget(pipe_.get());
  pipe_.reset();

  std::map<std::string, std::string> states;
  for (const std::string& line : split(std::exchange(answer_, {}), "\n")) {
    if (const Strings words = split(line, " "); words.size() == 2) states[words[0]] = words[1];
  }
  for (MachineId place = 0; place < plan_.hosts.size(); ++place) {
    const std::string& state = states[plan_.hosts[place].slurm.node];
    if (!state.empty()) follow(place, state.starts_with("drain") || state.starts_with("fail"));
  }
}

void SlurmDrains::follow(MachineId place, bool draining) {
  const MachineId machine = plan_.id_at(place);
  if (machine == kMostMachines || drained_.contains(machine) == draining) return;
  const std::vector callee{Callee{plan_.hosts[place].address, plan_.job_id(), machine}};
  Survey& order = orders_.try_emplace(machine, poller_, plan_.key, callee).first->second;
  order.ask("drain", {{"machine", machine}, {"draining", draining}});
}

}  // namespace tidelock::launch
