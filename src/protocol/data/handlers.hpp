// Who takes each kind of record, apart from the requests, replies and messages of ranks. A part
// registers its kinds as it is made, before any other thread runs the data path.
#pragma once

#include <array>
#include <functional>

#include "protocol/data/turn.hpp"
#include "wire/record.hpp"

namespace tidelock::protocol::data {

template <class Signature>
class ByKind {
 public:
  void add(wire::Kind kind, std::function<Signature> handler) {
    handlers_.at(static_cast<std::size_t>(kind)) = std::move(handler);
  }
  // Null if there is none. The kind may be any number that a peer has sent.
  const std::function<Signature>* find(wire::Kind kind) const {
    const auto index = static_cast<std::size_t>(kind);
    return index < handlers_.size() && handlers_[index] ? &handlers_[index] : nullptr;
  }

 private:
  std::array<std::function<Signature>, 64> handlers_;
};

// A handler may be called while its turn has a server locked.
struct Handlers {
  // Records that a link brings for this engine. Nothing in their headers has been checked.
  ByKind<void(Turn&, SharedLink& from, const wire::Record&)> for_engine;
  // Records that the engine takes in place of the local rank that is their destination. Their
  // source is a rank of the machine that sent them.
  ByKind<void(Turn&, const wire::Record&)> for_rank;
  // Space for such a record, or a request, that is sent within this machine, if it must keep its
  // order between threads. Without this, it is handled as its sender's turn ends.
  ByKind<std::byte*(Turn&, const wire::Header&)> mail;
};

}  // namespace tidelock::protocol::data
