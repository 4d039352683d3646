// Takes the requests of a machine's mirrored windows to the job's cataloguer, which is a store.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class ImageClerk {
 public:
  using Then = std::function<void(const ImageReply&)>;

  explicit ImageClerk(Post& post) : post_(post) {}

  void ask(const Name& name, ImageRequest request, Then then);
  void receive(const ImageReply& reply);
  // Abandons what has gone to an earlier cataloguer, or everything. It does not ask again, since
  // that one may yet delete an image that it has failed to list.
  void machines_changed(bool was_aside);
  bool has_asked() const { return numbers_ != 0; }

 private:
  struct Asked {
    std::uint32_t term = 0;
    Then then;
  };

  Post& post_;
  std::uint32_t numbers_ = 0;
  std::map<std::uint32_t, Asked> asked_;
};

}  // namespace tidelock::protocol::checkpoint
