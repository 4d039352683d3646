#include "launch/agent/backlog.hpp"

#include <fcntl.h>

#include "launch/system/files.hpp"

namespace tidelock::launch {

void Backlog::push(Json message) {
  if (!file_) file_ = Fd(open("/tmp", O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  const std::string bytes = pack(message);
  if (has_room() && write_all(file_.get(), bytes) == 0) return sizes_.push_back(bytes.size());
  unfiled_.push_back(std::move(message));
}

Json Backlog::pop() {
  Json message;
  if (sizes_.empty()) {
    message = std::move(unfiled_.front());
    unfiled_.pop_front();
  } else {
    std::string bytes(sizes_.front(), '\0');
    sizes_.pop_front();
    read_to_ += checked(pread(file_.get(), bytes.data(), bytes.size(), read_to_), "read");
    message = unpack(bytes);
  }
  if (empty()) *this = {};
  return message;
}

}  // namespace tidelock::launch
