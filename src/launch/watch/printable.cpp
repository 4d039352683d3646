#include "launch/watch/printable.hpp"

#include "base/format.hpp"
#include "launch/link/json.hpp"

namespace tidelock::launch {

std::string printable(const std::string& text) {
  const std::string valid = Json::parse(to_text(text));
  std::string shown;
  for (const unsigned char byte : valid) {
    const bool is_high_control = byte < 0xa0 && shown.ends_with('\xc2');
    if (is_high_control) shown.pop_back();
    if (is_high_control || byte < 0x20 || byte == 0x7f) {
      shown += formatted("\\x{:02x}", byte);
    } else {
      shown += static_cast<char>(byte);
    }
  }
  return shown;
}

}  // namespace tidelock::launch
