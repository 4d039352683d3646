// A rank's outbox in plain memory, for whatever feeds a data path without processes.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "protocol/data/outbox.hpp"

namespace tidelock::harness {

// Its positions count records.
class MemoryOutbox final : public protocol::Outbox {
 public:
  void post(const wire::Header& header, Bytes body, Bytes tail = {}) {
    Entry& entry = entries_.emplace_back(Entry{header, {body.begin(), body.end()}});
    entry.body.insert(entry.body.end(), tail.begin(), tail.end());
  }
  template <wire::Plain Body>
  void post(Rank from, Rank to, const Body& body) {
    post(wire::header_for<Body>(from, to), wire::bytes_of(body));
  }
  std::uint64_t posted() const { return popped_ + entries_.size(); }

  wire::Record refresh() override {
    if (closed_ || entries_.empty()) return {};
    return {entries_.front().header, entries_.front().body};
  }
  wire::Record pop(const wire::Record& /*read*/) override {
    entries_.pop_front();
    ++popped_;
    return refresh();
  }
  void release() override {}
  void close() override { closed_ = true; }
  void condemn() override {
    ++refused;
    pop({});  // so that a fuzzer can go on
  }
  void warn_of_revocation() override { ++revocations; }
  std::uint64_t position() const override { return popped_; }
  wire::IntentSlot& intent_slot(std::size_t index) override { return intent_slots_[index]; }

  std::uint64_t refused = 0;
  std::uint64_t revocations = 0;

 private:
  struct Entry {
    wire::Header header;
    std::vector<std::byte> body;
  };

  std::deque<Entry> entries_;
  std::map<std::size_t, wire::IntentSlot> intent_slots_;
  std::uint64_t popped_ = 0;
  bool closed_ = false;
};

}  // namespace tidelock::harness
