// Delivers many small parcels, from any ranks to any others, in a logarithmic number of messages.
#pragma once

#include <cstdint>
#include <cstring>
#include <vector>

#include "mpi/collective/exchange.hpp"

namespace tidelock::mpi::collective {

class Parcels {
 public:
  struct Label {
    std::int32_t from;
    std::int32_t to;
    std::uint32_t size;
  };

  // Returns the room for the parcel's contents, which is valid until the next call.
  MutableBytes add(Label label) {
    const MutableBytes room = extend(sizeof label + label.size);
    std::memcpy(room.data(), &label, sizeof label);
    return room.subspan(sizeof label);
  }

  // Calls visit(label, contents) for each parcel.
  template <class Visit>
  void for_each(Visit visit) const {
    for (Bytes rest = bytes_; !rest.empty();) {
      Label label{};
      std::memcpy(&label, rest.data(), sizeof label);
      visit(label, rest.subspan(sizeof label, label.size));
      rest = rest.subspan(sizeof label + label.size);
    }
  }

  Bytes bytes() const { return bytes_; }
  // Room for whole parcels, labels included.
  MutableBytes extend(std::size_t size) {
    bytes_.resize(bytes_.size() + size);
    return MutableBytes(bytes_).last(size);
  }

 private:
  std::vector<std::byte> bytes_;
};

// Replaces my outgoing parcels with those for me, in an order that is the same on every run.
Routine deliver(Exchange& exchange, Parcels& parcels);

}  // namespace tidelock::mpi::collective
