// First-in, first-out queues, one for each envelope, that take constant time however long they are.
#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <new>
#include <vector>

#include "base/ids.hpp"

namespace tidelock::mpi {

// Keeps a communicator's kinds of traffic apart.
enum class Channel : std::uint32_t { kProgram, kCollective, kPartitioned, kLeaders, kExposure };

// What a message is matched by. In a receive, `source` and `tag` may be wildcards.
struct Envelope {
  ContextId context = 0;
  std::uint64_t tag = 0;
  std::int32_t source = 0;  // rank in the sender's group
  Channel channel = Channel::kProgram;

  bool operator==(const Envelope&) const = default;
};

template <class Item>
class EnvelopeQueue {
 public:
  // Lives inside an item, so that queueing allocates nothing.
  struct Link : boost::intrusive::list_base_hook<> {
    Envelope key;
    Item* item = nullptr;
  };

  bool empty() const { return size_ == 0; }

  void push(Link& link, const Envelope& key, Item& item) {
    if (++size_ > buckets_.size()) grow();
    link.key = key;
    link.item = &item;
    bucket(key).push_back(link);
  }

  Item* front(const Envelope& key) {
    for (Link& link : bucket(key)) {
      if (link.key == key) return link.item;
    }
    return nullptr;
  }

  void erase(Link& link) {
    --size_;
    bucket(link.key).erase(Bucket::s_iterator_to(link));
  }

  // A copy, in no order, so that the caller may erase as it goes.
  std::vector<Item*> items() {
    std::vector<Item*> all;
    if (empty()) return all;
    for (Bucket& list : buckets_) {
      for (Link& link : list) all.push_back(link.item);
    }
    return all;
  }

 private:
  using Bucket = boost::intrusive::list<Link, boost::intrusive::constant_time_size<false>>;

  Bucket& bucket(const Envelope& key) {
    std::uint64_t hash =
        (key.context + static_cast<std::uint64_t>(key.channel)) * 0x9e3779b97f4a7c15;
    hash = (hash + key.tag) * 0xff51afd7ed558ccd;
    hash = ((hash ^ hash >> 32) + static_cast<std::uint32_t>(key.source)) * 0x9e3779b97f4a7c15;
    return buckets_[(hash >> 32) & (buckets_.size() - 1)];
  }

  // Links with one key share a bucket before and after, so they keep their order.
  void grow() {
    std::vector<Bucket> old;
    try {
      old = std::vector<Bucket>(buckets_.size() * 4);
    } catch (const std::bad_alloc&) {
      return;  // longer buckets still work, and queueing must not fail
    }
    old.swap(buckets_);
    for (Bucket& list : old) {
      list.clear_and_dispose([this](Link* link) { bucket(link->key).push_back(*link); });
    }
  }

  std::vector<Bucket> buckets_ = std::vector<Bucket>(64);
  std::size_t size_ = 0;
};

}  // namespace tidelock::mpi
