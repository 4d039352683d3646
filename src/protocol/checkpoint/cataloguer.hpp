// The one store of a job that changes the catalog of its checkpoint folder. It puts saves together
// from the parts that machines have written, and serves all the requests that are waiting with one
// commit, those for mirrored windows too. A successor inherits only the folder, since registrars
// and windows repeat what is unanswered.
#pragma once

#include "protocol/checkpoint/post.hpp"

namespace tidelock::protocol::checkpoint {

class Cataloguer {
 public:
  // It takes the folder over at once.
  Cataloguer(Post& post, std::uint32_t term);

  void receive(const Name& name, const Request& request);
  void receive(const Name& name, const Part& part);
  void receive(StoreId from, const Name& name, const ImageRequest& request);
  bool wants_tick() const;
  void tick();
  // Its machine has been set aside. What the disk has begun, the successor fences.
  void resign();

 private:
  // A request, or a save whose parts have all come. The commit makes it the reply.
  struct Item {
    Name name;
    Request request;
    std::optional<disk::Entry> entry;
    Outcome outcome = Outcome::kDone;
  };

  struct ImageItem {
    StoreId from;
    Name name;
    ImageRequest request;
    disk::ListedImage image;  // that it speaks of
    Outcome outcome = Outcome::kDone;
    bool is_dropped = false;
  };

  struct Assembly {
    Item item;
    std::size_t missing = 0;
  };

  struct Batch;
  struct Books;

  bool supersedes(const Name& name, Serial serial);
  bool has_stale_saves() const;
  void start_batch();
  void run(const std::shared_ptr<Batch>& batch);
  void finish(const Batch& batch);
  void reply(const Item& item, bool is_known);

  Post& post_;
  std::shared_ptr<Books> books_;
  std::map<Name, Serial> latest_;
  std::map<Name, Assembly> assembling_;
  std::map<disk::PackId, std::uint64_t> unheard_parts_;
  std::vector<Item> waiting_;
  std::vector<ImageItem> waiting_images_;
  bool busy_ = false;
  bool is_batch_due_ = false;         // after the one that it is busy with
  std::string trouble_;               // that was told last
  std::shared_ptr<Batch> held_back_;  // until that question of its membership is settled
  std::uint64_t question_ = 0;
  Time tidy_at_{};
};

}  // namespace tidelock::protocol::checkpoint
