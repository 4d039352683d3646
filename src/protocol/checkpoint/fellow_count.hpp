// Keeps a store's Fellows up to date as its lists come and go.
#pragma once

#include <map>

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class FellowCount {
 public:
  explicit FellowCount(const Post& post) : post_(post) {}

  // `reach` is that of the name's list here, if there is one.
  void follow(const Name& name, const std::optional<Reach>& reach);
  // Each name must then be followed again.
  void clear();
  const cluster::Fellows& fellows() const { return fellows_; }

 private:
  using Mark = cluster::Fellows::Mark;

  const Post& post_;
  std::map<Name, std::pair<Reach, Mark>> lists_;
  std::map<Mark, std::size_t> counts_;
  cluster::Fellows fellows_;
};

}  // namespace tidelock::protocol::checkpoint
