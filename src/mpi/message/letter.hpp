// A send or a receive of the library's own, which owns its words and goes on if its starter leaves.
#pragma once

#include <span>

#include "mpi/message/transfer.hpp"

namespace tidelock::mpi::message {

template <class SendOrReceive>
struct Letter final : SendOrReceive {
  // For a receive, `words` is the room.
  static std::shared_ptr<Letter> post(const Route& route, std::vector<std::uint64_t> words) {
    auto letter = std::make_shared<Letter>();
    letter->words.swap(words);
    letter->start(route, std::as_writable_bytes(std::span(letter->words)));
    if (!letter->done()) adopt(letter);
    return letter;
  }

  std::vector<std::uint64_t> words;
};

}  // namespace tidelock::mpi::message
