// The names of the checkpoints that belong to tasks.
#pragma once

#include <charconv>
#include <optional>
#include <string>

#include "base/format.hpp"
#include "protocol/queue/layout.hpp"

namespace tidelock::protocol::queue {

struct Owner {
  std::string_view queue;
  Task task = -1;
};

inline std::string checkpoint_name(std::string_view queue, Task task) {
  return formatted("{}/{}", queue, task);
}

// None unless some queue could have a task with that checkpoint.
inline std::optional<Owner> owner_of(std::string_view name) {
  const std::size_t slash = name.rfind('/');
  if (slash == name.npos) return std::nullopt;
  Owner owner{name.substr(0, slash)};
  std::from_chars(name.begin() + slash + 1, name.end(), owner.task);
  const bool is_task = owner.task >= 0 && owner.task < Layout::kMostBytes;
  if (!is_task || name != checkpoint_name(owner.queue, owner.task)) return std::nullopt;
  return owner;
}

}  // namespace tidelock::protocol::queue
