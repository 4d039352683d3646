// An array that only grows, and whose entries never move. One thread at a time may add entries,
// while any thread reads the others without a lock.
#pragma once

#include <array>
#include <atomic>
#include <bit>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/invariant.hpp"

namespace tidelock {

template <class T>
struct PlainChunk {
  using Pointer = std::unique_ptr<T[]>;
  static Pointer make(std::size_t size) { return std::make_unique<T[]>(size); }
};

template <class T, class Chunk = PlainChunk<T>>
class Table {
 public:
  // Walks over the entries that there were when end() was called.
  template <class Owner>
  struct Iterator {
    Owner* table;
    std::size_t index;

    auto& operator*() const { return (*table)[index]; }
    void operator++() { ++index; }
    bool operator!=(const Iterator& other) const { return index != other.index; }
  };

  // The entries of the first chunk are quickest to reach. It has room for `room`, or for `size`.
  explicit Table(std::size_t size = 0, std::size_t room = 0)
      : first_size_(size > room ? size : room), first_(Chunk::make(first_size_)), size_(size) {}

  std::size_t size() const { return size_.load(std::memory_order_acquire); }

  T& operator[](std::size_t index) { return at(index); }
  const T& operator[](std::size_t index) const { return at(index); }

  Iterator<Table> begin() { return {this, 0}; }
  Iterator<Table> end() { return {this, size()}; }
  Iterator<const Table> begin() const { return {this, 0}; }
  Iterator<const Table> end() const { return {this, size()}; }

  // Calls fill(index, entry) for each new entry, before any reader can see it.
  template <class Fill>
  void grow_to(std::size_t new_size, Fill fill) {
    for (std::size_t index = size(); index < new_size; ++index) {
      if (index >= first_size_) make_room_for(index);
      fill(index, place_of(index));
      size_.store(index + 1, std::memory_order_release);
    }
  }
  void grow_to(std::size_t new_size) {
    grow_to(new_size, [](std::size_t, T&) {});
  }
  void push_back(T value) {
    grow_to(size() + 1, [&](std::size_t, T& entry) { entry = std::move(value); });
  }

 protected:
  // Like grow_to(), but it touches no entry.
  void extend_to(std::size_t new_size) {
    if (new_size <= size()) return;
    for (std::size_t index = size(); index < new_size; index += left_in_chunk(index)) {
      if (index >= first_size_) make_room_for(index);
    }
    size_.store(new_size, std::memory_order_release);
  }
  // With that entry.
  std::size_t left_in_chunk(std::size_t index) const {
    if (index < first_size_) return first_size_ - index;
    const auto [chunk, place] = locate_later(index);
    return (std::size_t{1} << (chunk + kShortestBits)) - place;
  }

 private:
  // Each later chunk is twice as long as the one before it.
  static constexpr int kShortestBits = 6;
  using LaterChunks = std::array<typename Chunk::Pointer, 33 - kShortestBits>;

  // The chunk, and the place in it.
  std::pair<int, std::size_t> locate_later(std::size_t index) const {
    const std::size_t shifted = index - first_size_ + (1U << kShortestBits);
    return {std::bit_width(shifted) - 1 - kShortestBits, shifted - std::bit_floor(shifted)};
  }

  T& at(std::size_t index) const {
    invariant(index < size(), "a table has grown before its entry is used");
    return place_of(index);
  }
  T& place_of(std::size_t index) const {
    if (index < first_size_) [[likely]] {
      return first_[index];
    }
    const auto [chunk, place] = locate_later(index);
    return (*later_)[chunk][place];
  }

  void make_room_for(std::size_t index) {
    const auto [chunk, place] = locate_later(index);
    if (!later_) later_ = std::make_unique<LaterChunks>();
    if (place != 0) return;
    (*later_)[chunk] = Chunk::make(std::size_t{1} << (chunk + kShortestBits));
  }

  const std::size_t first_size_;
  const typename Chunk::Pointer first_;
  std::unique_ptr<LaterChunks> later_;
  std::atomic<std::size_t> size_;
};

}  // namespace tidelock
