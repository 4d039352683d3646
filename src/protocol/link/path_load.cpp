#include "protocol/link/path_load.hpp"

#include <algorithm>

namespace tidelock::protocol {
namespace {

// The bytes that explain one second of waiting. It takes more if the path keeps up with each
// connection, as a late one does with a rank that sends a little all the time.
constexpr std::uint64_t kBackedUpBytes = 4 * 1024;
constexpr std::uint64_t kFlowingBytes = 64 * 1024;

// A path is full once its bytes explain this much of the future, which a trickle never does. It
// stays so for as long again, while its queue drains.
constexpr Time kLead = 4s;

}  // namespace

void PathLoad::carried(std::uint64_t bytes, bool is_backed_up, Time now) {
  const std::uint64_t rate = is_backed_up ? kBackedUpBytes : kFlowingBytes;
  const Time explained = static_cast<std::int64_t>(bytes * 1000 / rate) * 1ms;
  explained_until_ = std::min(std::max(explained_until_, now) + explained, now + 2 * kLead);
}

bool PathLoad::is_full(Time now) const { return explained_until_ >= now + kLead; }

}  // namespace tidelock::protocol
