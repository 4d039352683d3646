// What a store keeps as one of the job's recorders: the little about a name that must outlast its
// list and its copies. See Notice.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class Notices {
 public:
  explicit Notices(Post& post) : post_(post) {}

  void receive(StoreId from, const Name& name, const Notice& notice);
  // For a census.
  void report(StoreId registrar, const Name& name);
  void machines_changed();

 private:
  struct Kept {
    Term term;  // of the last registrar that knew of it
    Notice notice;
  };

  Post& post_;
  std::map<Name, Kept> kept_;
};

}  // namespace tidelock::protocol::checkpoint
