#include "engine/liveness_thread.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <pthread.h>
#include <sys/ioctl.h>

#include "base/clock.hpp"
#include "engine/local/thread_state.hpp"

namespace tidelock::engine {
namespace {

using protocol::Machine;

// When the kernel had the datagram that was read last. A wait for a core is no fault of the path.
Time arrival_of_last(int socket) {
  timespec stamp{};
  if (ioctl(socket, SIOCGSTAMPNS, &stamp) != 0) return read_clock();
  const Time now = read_clock();
  const Time date = std::chrono::system_clock::now().time_since_epoch();
  return now - std::max<Time>(date - stamp.tv_sec * 1s - Time(stamp.tv_nsec), 0s);
}

}  // namespace

LivenessThread::LivenessThread(Machine& machine, DatagramSocket& datagrams,
                               std::function<Time()> last_turn)
    : machine_(machine),
      datagrams_(datagrams),
      last_turn_(std::move(last_turn)),
      thread_([this] { run(); }) {}

LivenessThread::~LivenessThread() {
  stopping_ = true;
  thread_.join();
}

void LivenessThread::run() {
  pthread_setname_np(pthread_self(), "tidelock-beat");
  Time next_beat = read_clock();
  Time next_excuse = next_beat;
  while (!stopping_) {
    if (machine_.clock().now().running - last_turn_() > timing::kStuckAfter) {
      if (const Time now = read_clock(); now >= next_excuse) {
        next_excuse = now + timing::kExcuseEvery;
        if (waits_for_disk()) machine_.excuse_silence(now - next_beat);
      }
      std::this_thread::sleep_for(timing::kTick);
      continue;
    }
    pollfd socket{.fd = datagrams_.fd(), .events = POLLIN};
    auto wait = std::chrono::ceil<std::chrono::milliseconds>(next_beat - read_clock());
    if (datagrams_.send_refused()) wait = std::min(wait, 1ms);
    if (poll(&socket, 1, std::max(0, static_cast<int>(wait.count()))) > 0) {
      datagrams_.receive([this](MachineId from, Bytes bytes) {
        machine_.datagram(from, bytes, arrival_of_last(datagrams_.fd()));
      });
    }
    if (const Time now = read_clock(); now >= next_beat) {
      next_beat = now + timing::kTick;
      machine_.beat();
    }
  }
}

}  // namespace tidelock::engine
