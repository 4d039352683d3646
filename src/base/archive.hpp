// Turns an object into bytes, or back, by one function that lists its fields for both directions.
// The bytes are only for another process of the same build, which is trusted.
#pragma once

#include <cstring>
#include <type_traits>

#include "base/buffer.hpp"
#include "base/invariant.hpp"

namespace tidelock {

class Archive {
 public:
  explicit Archive(Buffer& written) : written_(&written) {}
  explicit Archive(Bytes read) : unread_(read) {}

  bool is_reading() const { return written_ == nullptr; }

  void bytes(void* data, std::size_t size) {
    if (size == 0) return;
    if (!is_reading()) return void(std::memcpy(written_->extend(size), data, size));
    invariant(size <= unread_.size(), "an archive is read as it was written");
    std::memcpy(data, unread_.data(), size);
    unread_ = unread_.subspan(size);
  }
  template <class... Values>
  requires(std::is_trivially_copyable_v<Values>&&...) void operator()(Values&... values) {
    (bytes(&values, sizeof values), ...);
  }
  // Writes the value, or ignores it and returns the one that was written.
  template <class Value>
  Value pass(Value value) {
    (*this)(value);
    return value;
  }
  void array(auto& items) {
    items.resize(pass(items.size()));
    bytes(items.data(), items.size() * sizeof *items.data());
  }
  // `visit` archives one value.
  void map(auto& entries, auto visit) {
    auto next = entries.begin();
    for (std::size_t left = pass(entries.size()); left > 0; --left) {
      if (is_reading()) {
        visit(entries[pass(std::remove_const_t<decltype(next->first)>{})]);
      } else {
        pass(next->first);
        visit(next++->second);
      }
    }
  }

 private:
  Buffer* written_ = nullptr;
  Bytes unread_;
};

}  // namespace tidelock
