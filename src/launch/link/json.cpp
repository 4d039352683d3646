#include "launch/link/json.hpp"

namespace tidelock::launch {

std::string pack(const Json& value) {
  std::string bytes;
  Json::to_msgpack(value, bytes);
  return bytes;
}

Json unpack(std::string_view bytes) { return Json::from_msgpack(bytes); }

std::string to_text(const Json& value, int indent) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tidelock::launch
