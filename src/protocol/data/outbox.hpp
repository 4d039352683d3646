// A local rank's queue of records, as the data path reads it: from one thread at a time.
#pragma once

#include "wire/intent.hpp"

namespace tidelock::protocol {

class Outbox {
 public:
  // Looks for new records. These two return the oldest unread one, which is false if none is left.
  virtual wire::Record refresh() = 0;
  virtual wire::Record pop(const wire::Record& read) = 0;
  // Some of the records behind the oldest, which is `read`. The last may be cut short.
  virtual Bytes following(const wire::Record& /*read*/) const { return {}; }
  // Lets the rank reuse the space of all that was popped.
  virtual void release() = 0;
  // After either, the rank is heard no more. The second says that it sent what no rank may.
  virtual void close() = 0;
  virtual void condemn() = 0;
  // Its process is ending, so a program may know of its death before this machine is told.
  // Any thread may ask.
  virtual bool is_dying() { return false; }
  // A worker will read it at the end of its round. Any thread may ask.
  virtual bool awaits_round() const { return false; }

  // Warns the rank that a Revoked is coming. What it published before is found by refresh().
  virtual void warn_of_revocation() = 0;
  // Keeps the rank from matching an offer from now on, or returns false if it is doing so just now.
  // What it has said of an earlier match is found by refresh(). This needs its inbox locked too.
  virtual bool bar_from_matching(std::uint64_t /*offer*/) { return true; }
  virtual std::uint64_t position() const = 0;
  // `index` is less than IntentSlot::kCount.
  virtual wire::IntentSlot& intent_slot(std::size_t index) = 0;

 protected:
  ~Outbox() = default;
};

}  // namespace tidelock::protocol
